# With `--etcd`, a backup that was put back into its folders got advice that could not work

**How it showed.** Every job said that no worker has the last commit, and to resume once the missing machines are back. None was missing. `--rebuild-ledger` worked, and was never named.

**Cause.** A site's etcd does not go back with the disks. The folders kept their inodes, so [no launcher took them for copies](copy-of-a-store-shares-the-sites-ledger.md).

**Fix.** With `--etcd`, if all of the job's workers are there and none has the last commit, the message names a backup and a copy as causes, and ends in the command with `--rebuild-ledger`.

**Test.** `test_a_backup_that_is_put_back_into_its_folders_is_told_to_rebuild_a_sites_ledger` in tests/cluster/test_rebuild_ledger.py.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails at 5b1c8179, and passes with the fix. Nothing else was tried.
