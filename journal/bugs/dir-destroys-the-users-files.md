# A store destroyed the user's files of certain names

**How it showed.** A job with `--dir .` overwrote the user's `status.json`. It moved into a folder `ledger`, which
`--rebuild-ledger` then deleted, with any `ledger.old`. A launcher on several hosts likewise deleted `etcd.old`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Whatever had one of the store's names was taken for the store's.

**Fix.** A new store refuses a folder whose `status.json`, `shape.json` or `ledger` is not a store's. A
`status.json` that the user writes later is left alone, with a warning. A rebuild removes only the ledger's own
entries. A folder that is being erased gets a name that no user would choose. The advice on giving up a store no
longer names the whole `--dir`.

**Test.** `tests/cluster/test_folders.py`: `test_a_new_store_takes_none_of_the_users_files_for_its_own`,
`test_files_that_the_user_adds_to_a_store_outlive_a_rebuild` and `test_a_backup_of_a_member_of_etcd_is_kept`.

**Cost.** Such folders are refused. A launcher reads its status file before each rewrite, and one that is full of
garbage must be removed by hand.

**Independent check.** Of thirteen more names, one was destroyed in `--dir`: `starts`, which a launcher had since taken for its note of a start.
That file is now `launcher.starts`, and the second test has the case. A folder `etcd` inside a host's own folder is still taken for the store's.
