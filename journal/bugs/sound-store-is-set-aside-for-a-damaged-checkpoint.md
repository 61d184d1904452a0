# A sound store was set aside for a checkpoint that could not be read, and `discard` was advised

**Found by** an independent check of the fixes to checkpoints, on pretend hosts.

**How it showed.** One of two hosts was replaced, and the checkpoint had a flipped bit. The survivor set its folder aside, the restore failed, and the advised `discard` erased the last sound copy.

**Cause.** The folder was called dispensable on the word of the checkpoint's manifest.

**Fix.** The host notes that it awaits a restore, until a worker has run there. So long, `discard` refuses. The warning says how to put the folder back.

**Other ways.** A launcher could read the whole checkpoint first, but one host would need hours for terabytes.

**Test.** `a_folder_that_gave_way_is_kept_until_the_restore_has_succeeded` in tests/cluster/test_taken_folders.py, which follows the advice.

**Cost.** If the restore needs that folder's room, the operator must verify the checkpoint and remove the folder by hand.
