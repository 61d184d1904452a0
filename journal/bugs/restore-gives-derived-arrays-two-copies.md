# A restore gave derived arrays two copies

**Found by** an independent check of the checkpoints.

**How it showed.** A job with a derived array used 21 MiB of each worker's 38. Its checkpoint could not be restored on empty disks of that size: `OutOfDisk`.

**Cause.** `place` (src/checkpoint/restorer.cc) gave every extent a backup.

**Fix.** Derived extents get none, as in the store from which the checkpoint was taken.

**Test.** `a_restore_gives_a_derived_array_one_copy` in tests/python/test_checkpoints.py counts the copies on the disks.
`a_checkpoint_holds_a_derived_array_in_full` relied on the bug: it killed a machine after the restore, and expected that nothing was remade.
It now expects that without the kill, and a remake with the right values after it.

**Cost.** None. `place` still deals extents out evenly, whatever each worker's quota is.
