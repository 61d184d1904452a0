# The printed `--resume` undid a `--start-over` that had saved nothing

**How it showed.** A run was stopped, since a module had a wrong constant. The operator mended it and gave `--start-over`. That job could not commit, as a host was down, and printed its command with `--resume` in place of
`--start-over`. That went on with the abandoned run, and gave the old constant's answer with exit code 0.

**Cause.** A job that commits nothing leaves the last run resumable, as it should. But every trouble that passes had the same advice, whether or not the job had saved anything.

**Fix.** If the host's disks hold an unfinished run of this command, and don't show that this launch's job has saved it, the printed command has no `--resume`. On one host it is the command as it was given, also with `--rebuild-ledger`
if that had `--start-over`. A host among several may have missed a commit, so it prints neither option. It then goes along with hosts that resume, and if there are none, the launchers ask what is meant.
The message for a signal says that `--resume` may take up the run before a `--start-over`.

**Test.** `test_what_a_start_over_that_saved_nothing_prints_does_not_resume_the_run_before` and the two after it, in `tests/cluster/test_runs.py`.

**Cost.** On several hosts, such a job takes one more start to get going.

**Found by** an independent check of the operator's tools.

**Independent check.** Its tests fail without it. It held on one host with a full disk, a paused machine and an export in between, and in about 160 random starts on one, two and three hosts, with crashes, signals, full disks, exports and drops,
in which printed commands were run. On several hosts [two cases still gave the abandoned run's answer](printed-resume-undoes-a-start-over-on-several-hosts.md), and were fixed.
