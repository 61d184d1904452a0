# `discard` erased saved steps that the restored checkpoint lacked

**Found by** an independent check of [the fix that caused it](full-survivor-is-told-to-discard-and-refused.md).

**How it showed.** A host without room had set its folder aside for a checkpoint, which was then removed as damaged. The others restored an earlier one, and `discard` erased the folder.

**Cause.** `have_others_restored` asked only whether the job had run, and not from which checkpoint.

**Fix.** The last checkpoint must also descend from the old folder's commit.

**Test.** `a_folder_that_gave_way_can_be_discarded_once_the_other_hosts_have_restored` in tests/cluster/test_taken_folders.py.

**Cost.** `discard` reads one manifest of the checkpoints.
