# A job that never got to run made `--resume` repeat the saved phases

**How it showed.** One of two hosts was brought back after the other had given up. Its job committed nothing, and printed a command with `--resume`.
That command started from the first phase: six steps that each add 1 gave 10, with exit code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The ledger had one id of a run, which every view change of a new job overwrote, even if that job could never commit.

**Fix.** The ledger keeps the run of the last commit apart from that of the present job, and only a commit replaces it. A run whose job gave up for
lack of machines or of disk counts as unfinished, so hosts that come back to it begin no new one.

**Test.** `test_a_host_that_comes_back_to_nobody_leaves_the_run_resumable` in `tests/cluster/test_runs.py`, and
`Runs.JobsThatCommitNothingLeaveTheRunResumable`. The simulator's oracle checks at every swap that the ledger has the run of its last commit.

**Cost.** The ledger's record has new fields. The run of an older record is taken as the saved one, of any command.

**Independent check.** After a crash of both hosts, one alone tried `--start-over`, and then another command. `--resume` on both still gave the right
answer.
