# One of many equal disks filled long before the others

**Found by** the first [replay of the failed run at 3 TB](../replay-of-the-large-run.md), on 48 pretend hosts.

**How it showed.** `OutOfDisk` in the first step, with quotas of 50 MiB. After the rollback that worker held 44 MiB, and the usual one 30.

**Cause (read).** Among equal disks the `Placer` counts extents, which differ in size. It heard of bytes only at nine tenths of the quota, too late for a disk that must still rewrite what it holds.

**A partial fix.** The health rounds also carry the disks' mean fill. A worker that is over half full, and 15% above that mean, is spared new copies like one that is near its quota.

**Trials.** At first the rule also applied to unequal quotas. `UnequalQuotas.WritesFit` then failed, so it now applies only where no disk is small. No other thresholds were tried.

**Test.** `ADiskThatFillsAheadOfEqualOnesKeepsRoom` in tests/sim/directed/large_cluster_test.cc.

**Cost.** Such a worker does not keep what it writes, and `place` passes it over, so more crosses the network. We did not time that. A health message grows by six bytes for each machine.

That was not enough: the replay's second seed still failed.

## The backstop

**Cause (measured).** We sampled all 48 disks every two seconds. No host is always the fullest, so the guess that one gets a large share of the points was wrong.
A disk can go from 16 to 38 MiB in four seconds, while the usual one reaches 20. In another run, a disk crept from 42 to 49 MiB over ten seconds, with the mean at 29.
It was past the threshold for sparing all that time. So those bytes most likely went to extents that it had already been given, which no choice of a writer turns away.

**Fix.** A disk that fills only aborts the attempt. The ledger lists its worker until the next commit (ledger/record/full_disks.h).
The retry places nothing new there, and the layout moves half of its copies to disks that stay below four fifths, or all if it fills again. Their rewrites then go elsewhere.
The retries are bounded. A job whose sick hosts are under an eighth of its members takes them back only once the retries are used up.

**Trials.** At first, the first retry only levelled the disk with the others, and the first full disk recalled the sick hosts. That passed, but one disk filled three times,
and the refill over 5 Mbit/s took most of two minutes. A commit of the moves alone would free their room at once. We did not build it, since programs compare epochs to learn what they have missed.

**Test.** `ADiskThatFillsWithRewritesGivesUpCopies` in the same file, which fails without the fix. `AJobThatFitsNowhereGetsOutOfDiskAfterAFewAttempts` guards the bound, and passes either way.

**Cost.** A job that fits nowhere makes up to eight more attempts before `OutOfDisk`, and as many again after a recall. The copies that those have moved take room until the next commit. The ledger's record has a new field.

**What is left.** A program that calls `sync` itself is not retried, since it may expect `OutOfDisk`. Nor is a run's first phase, or a job on two hosts. Derived arrays don't move.
