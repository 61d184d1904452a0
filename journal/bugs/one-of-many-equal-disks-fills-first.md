# One of many equal disks filled long before the others

**Found by** the first [replay of the failed run at 3 TB](../replay-of-the-large-run.md), on 48 pretend hosts.

**How it showed.** `OutOfDisk` in the first step, with quotas of 50 MiB. After the rollback that worker held 44 MiB, and the usual one 30.

**Cause (read).** Among equal disks the `Placer` counts extents, which differ in size. It heard of bytes only at nine tenths of the quota, too late for a disk that must still rewrite what it holds.

**A partial fix.** The health rounds also carry the disks' mean fill. A worker that is over half full, and 15% above that mean, is spared new copies like one that is near its quota.

**Trials.** At first the rule also applied to unequal quotas. `UnequalQuotas.WritesFit` then failed, so it now applies only where no disk is small. No other thresholds were tried.

**Test.** `ADiskThatFillsAheadOfEqualOnesKeepsRoom` in tests/sim/directed/large_cluster_test.cc.

**Cost.** Such a worker does not keep what it writes, and `place` passes it over, so more crosses the network. We did not time that. A health message grows by six bytes for each machine.

**What is left.** The replay's second seed still fails, so the bug is [still open](../../tests/known_bugs/one-of-many-equal-disks-fills-first/README.md).
Repairs don't use this rule. It goes by `--disk`, not by the file system's free space, and needs three hosts.
