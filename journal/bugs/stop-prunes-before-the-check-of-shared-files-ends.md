# A stop pruned older checkpoints before it had read back the files that it shared with them

**Found by** reading.

**Cause.** After SIGUSR1 the check ended after a minute, with a warning. The job then pruned, and reported a checkpoint that might have rested on a damaged file.

**Fix.** The check always runs to its end. The checkpoint is published before it, so a job that is killed meanwhile leaves it and the earlier ones, under an open [head](../heads.md).

**Test.** `ASlowCheckOfSharedFilesHoldsUpNoCommitAndIsNotCutShortByAStop` in tests/sim/directed/checkpoints_test.cc.

**Cost.** A stop takes as long as reading those files does.
