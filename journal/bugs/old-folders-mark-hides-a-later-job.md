# An older release's mark of a stop hid a later job

**Cause.** A folder of 0.3.0 counted as closed if `stopped-*` or `succeeded-*` was its newest file. But a later job on the same store left no trace there before its first checkpoint, so a restore dropped that job's commits.

**Fix.** No mark closes an old folder. Its first restore on other disks needs the printed `--abandon-store 1`. On its own store the run goes on as before.

**Test.** `NoMarkClosesAnOldFolder` in tests/unit/checkpoint/format/heads_test.cc.
