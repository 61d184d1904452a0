# With no free inodes, `drop` and `export` failed

**How it showed.** Other files took the last inode of an ext4 disk. On one host, every command that starts a job failed with "the ledger is
out of disk". On three hosts, etcd could not make its sockets, and the launchers gave up waiting for a ledger. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The ledger makes a new file for each record and each registration, and etcd makes sockets and files. The launcher's reserve held
only bytes.

**Fix.** A launcher also keeps 128 empty files in `launcher.inodes`. When fewer than 16 inodes are free it removes half of them, once, as it
does with its bytes. It makes them again when there is room. A disk with so few inodes counts as full, so the launcher does not advise a
rebuild of the ledger.

**Test.** `tests/cluster/test_full_disks.py`, `a_store_can_be_managed_after_others_have_taken_the_last_inode`, on one host and on three.

**Cost.** A store's folder has 129 more inodes. A store of an earlier version has none spare until a job has run on it. A quota on a user's
inodes is not looked at.

**Independent check.** On one host, `ls`, `export`, `drop` and `verify` worked on XFS with no inode left, and on ext4 with neither an inode nor a block.
Another's file in `launcher.inodes` stayed.
