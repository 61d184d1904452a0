# A restore ignored unequal quotas

**Found by** an independent reading of the checkpoints' code. The simulator confirmed it.

**How it showed.** A restore ended with `OutOfDisk` on the smallest disk, though the others had room.

**Cause.** Each worker got an even stretch of each array, and an even share of the backups.

**Fix.** Those are now only wishes. A copy that would crowd a disk goes to one with more room. The sizes of the checkpoint's files tell how well its extents compress,
so equal disks keep their stretches. See [the design](../placement-by-room.md).

**Test.** `UnequalQuotas.RestoresFit` in tests/sim/directed/quotas_test.cc. It failed for 12 of 12 seeds before.

**Cost.** The stretch of a small disk is spread over the others. A restore over an older store still needs room for both.
