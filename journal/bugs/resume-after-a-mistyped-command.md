# After a job that saved nothing, `--resume` started the stopped run again

**How it showed.** A run was stopped after six of ten steps. An `export` of a mistyped name followed, or a program that only read. `--resume` then ran
all ten steps, gave 16, and said nothing.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Every job without `--resume` replaced the ledger's run as soon as its workers were listed. The disks still had the old run's phases, but
under an id that nothing asked for.

**Fix.** `--resume` takes up the run of the last commit, which only another commit replaces. It says how many saved phases it has found, and a job
that begins anew says which unfinished run its first commit will abandon.

**Test.** `test_jobs_that_commit_nothing_leave_a_stopped_run_resumable` in `tests/cluster/test_runs.py`, and
`Runs.JobsThatCommitNothingLeaveTheRunResumable`.

**Cost.** One more line in the log of such jobs.

**Independent check.** `ls`, `verify --repair` and `drop` between a stop and its resume kept the run, and so did `ls` and `verify` on three hosts.
After an `export` that committed, both `--resume` and `--resume-changed` ended with an error.
