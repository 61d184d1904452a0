# A host whose disk was full from the start blamed the others

**How it showed.** One of three hosts had no room for its worker's first manifest. The other two ended with `OutOfDisk`, and named that worker. Its own host said "the job has gone on
to epoch 0 without worker", waited for `--unavailable-timeout`, and ended with "only machine ... is here", or with "can't reach the ledger".

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A worker whose disk lacks the last commit after an abort took itself for left behind, and replaced the abort's cause. This one had only failed to catch up.

**Fix.** If its own generation has ended for lack of room, the worker gets that cause.

**Test.** `a_host_that_has_no_room_for_its_first_manifest_says_so_too` in tests/cluster/test_full_disks.py.

**Cost.** None.

**Independent check.** The test fails without the fix. With the last of three hosts full, all three named that worker, and `--resume` finished once there was room. If it is the first host, its member of etcd can't start.
That host then warns of `no space left on device`, but all three end with "there is no ledger to use" ([another bug](full-first-host-is-not-named.md)). Nothing was lost, and `--resume` finished then too.
