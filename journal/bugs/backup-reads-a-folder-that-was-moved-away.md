# Readers took a folder that had been moved away within --dir

**Found by** an independent check of backups.

**How it showed.** A machine's folder from a copy lay in the store as `machine-1.wrong`. `ea.open` gave the copy's values, and `checkpoint` saved them.

**Cause.** A reader took every `*/worker-*`, and the latest disk decided.

**Fix.** It takes only the folders that the ledger names. Without a ledger, it leaves out a folder whose disks name another machine that is in place. And it refuses a disk that is ahead of both the ledger and another disk.

**Test.** `a_reader_ignores_a_folder_that_was_moved_away_within_the_store` in tests/cluster/test_taken_folders.py.

**Cost.** None.
