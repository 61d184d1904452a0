# With `--etcd`, a copy of a store shared the original's ledger, and could overwrite its data

**How it showed.** A store was copied with `cp -a`. After one `verify` of the copy, the original ran no job, and got advice that could not work. If the same program ran on both,
the original's launchers could join the copy's job. Their disks were then erased and refilled with the copy's data, and the job gave the copy's answer with exit code 0.

**Cause.** `ledger.json` names the keys in the site's etcd, and is copied with the rest. Both stores then used one record, against which the original's disks were merely old.
The launchers' own etcd is copied too, so there the two go apart, and are told apart by the authors of their commits.

**Fix.** With a site's etcd, `ledger.json` also has the inode and the creation time of the folder that it was written in. A launcher whose folder has others keeps away from the ledger, and no empty host learns of the ledger from it.
That ends when it hears a host of the job with an original folder, so one folder from a backup rejoins as before. If none answers, it prints the command with `--rebuild-ledger`, which gives the copy keys of its own.

**Test.** In tests/cluster/test_rebuild_ledger.py: `test_a_copy_of_a_store_gets_its_own_ledger_in_a_sites_etcd`, and `test_folders_that_are_copied_one_at_a_time_keep_their_ledger_in_a_sites_etcd` for what must still work.

**Cost.** With `--etcd`, a store whose folders were all copied takes `--rebuild-ledger` once. So does one that was moved to other file systems, which looks the same. A launcher's status has one more field.

A snapshot of a whole file system has the original's inodes. So the file also has its own path, and counts as a copy while another file of that ledger lies there (`test_a_snapshot_of_a_file_system_is_a_copy_and_a_moved_store_is_none`).
[Other copies took a second fix](older-copy-shares-the-sites-ledger.md).

**Found by** an independent check of the operator's tools.

**Independent check.** Of the rule for snapshots, on two hosts. Its test fails at 46f49e04. A snapshot of ext4 was refused twice, and after `--rebuild-ledger` it and the original each counted on rightly. A copy of hard links was refused.
A store went on through a symbolic link, a bind mount, moves, a new store in its old place, and jobs of 46f49e04 in between.
A snapshot is not noticed once the original has been moved. And a store that is moved, and then copied back to its old place, takes `--rebuild-ledger` like that copy.

In another check, a copy was refused beside its running original, and also with an empty first host. After `--rebuild-ledger` each gave its own answers. A store went on after `mv`, through a link and a bind mount,
and from the version before and back. A backup that was copied over it was refused until that option was given. The test of a copy fails without the fix.
