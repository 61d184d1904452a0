# A wrapper hid what had become of a host's earlier launches

**How it showed.** All hosts crashed after the last barrier, and were brought back with `nice` before the command. They ran the program again, and gave 12 where 6 was due, with exit code 0.
And after a start with a wrapper that was stopped before it joined, `--resume` without the wrapper passed off the run before as that one's.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The ledger takes a command with a wrapper for the same command. `launcher.starts` did not.

**Fix.** It does now. And workers are told the fate of every recent launch in their folder, since they look for it by the launch's id.

**Test.** `test_so_are_hosts_that_come_back_with_a_wrapper` and `test_a_resume_knows_of_a_start_that_had_a_wrapper` in `tests/cluster/test_runs.py`.

**Cost.** None.

**Independent check.** The code was read, and its tests were run. Nothing was found.
