# A run did not go on from its checkpoint on the same hosts, if two of their disks were wiped

**How it showed.** A run on three hosts stopped at a checkpoint, and two disks were wiped. The same command then failed with "there is no ledger to use".

**Cause.** The third disk did not give way, since a later job without `--checkpoint` might have moved the store to added hosts that were only late.

**Fix.** Such a job now opens a [head](../heads.md). While the last is closed, a store that can't be opened gives way.

**Test.** `the_same_hosts_restore_the_checkpoint_after_two_disks_are_wiped` in tests/cluster/test_taken_folders.py.
