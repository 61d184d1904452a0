# With folders like `copy-$HOSTNAME` and `store-$HOSTNAME`, a job on the copy took over the original

**How it showed.** Each of two hosts had a store in `store-$HOSTNAME`, and a copy in `copy-$HOSTNAME`. One launcher was killed in a trial on the copy, and was started again on the store.
Its folder was refilled with the trial's data, with exit code 0. After `--rebuild-ledger`, a store that held 1 gave 802 when 1 was added.

**Cause.** [Launchers look for a second folder](job-on-a-copy-takes-over-a-folder-of-the-original.md) where the other host's `--dir` points. They put in only whole names of their own path, so neither looked at the right folder.

**Fix.** The two paths are also cut at `-`, `_` and `.`, and the pieces are counted from either end. That finds `store-$HOSTNAME.bak` too.
[A copy under the very same `--dir`](copy-under-the-same-dir-passes-for-an-old-disk.md) is still not noticed, nor is a name with no such mark before the host's.

**Test.** `test_a_copy_is_noticed_where_the_hosts_name_is_part_of_a_folders` in tests/cluster/test_other_stores.py.

**Cost.** That of the first fix, now for these names too: after one host's folder is copied to another `--dir`, the old one must be moved away.

**Found by** the developers, by reading.

**Independent check.** The test fails without the fix. In four layouts of three hosts, each with a `--dir` of another name and a backup such as `NAME.bak` or `backup/NAME`, the job ran, and a crashed host started its workers again.
