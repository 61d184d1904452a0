# Added hosts that were late lost their commits to the checkpoint

**Found by** an independent check of [the fix that caused it](one-old-host-among-new-ones-blocks-a-restore.md).

**How it showed.** The only listed host had crashed, and three added ones had gone on beyond a checkpoint. At the next start they were 10 s late. The listed host set its folder aside, and restored the checkpoint.

**Cause.** Every silent host outside `--hosts` was taken for one of an earlier allocation.

**Fix.** A host gives way only if some host that it misses was in its last `--hosts`, and no longer is.

**Test.** `a_listed_host_waits_for_added_ones_despite_the_checkpoint` in tests/cluster/test_taken_folders.py.

**Cost.** A folder on which only 0.2.0 has run has no such list, and never gives way.
