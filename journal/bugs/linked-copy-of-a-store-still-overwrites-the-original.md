# A copy by hard links overwrote its original

**Found by** an independent check of backups.

**How it showed.** A job on a copy that `cp -al` had made exited with 0, and the original had its values. So it was with symbolic links, if the store's only job had been killed.

**Cause.** Only links to folders were looked for. And a killed launcher leaves no note of the owner.

**Fix.** A worker's folder also counts as linked if its `blocks` is a link of either kind. A folder without a note is [judged by the last launch](linked-copy-is-missed-if-its-original-has-moved.md).

**Test.** `so_is_a_copy_by_hard_links` in tests/cluster/test_linked_folders.py.

**Cost.** None. A job on the original still changes such a copy, which never was a backup.
