# A mistyped `--dir` on one host, and an old disk on the other, took a store back

**How it showed.** Of two hosts, the one that ran etcd was put back to a backup. The other was started with a wrong `--dir`, or before its disk was mounted. The job went on from the
backup's epoch, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Any empty launcher of the job counted as a witness that had lost its disk, and so had nothing to say against the old ledger.

**Fix.** The store records where each host keeps its part: a digest of the folder's path and of its file system's mount point. A launcher that has nothing of the store is a witness
only in that place, as it is after a disk was wiped or replaced. Anywhere else it counts as silent, and the waiting host asks whether that `--dir` is right and its disk mounted.

If the other disk is really lost, or another empty one is mounted in its place, nothing is left that could tell of the later commits.

**Test.** `an_empty_folder_is_a_witness_only_where_its_host_kept_the_store` in tests/cluster/test_other_stores.py.

**Cost.** Availability: on two or three hosts, if one gets a new, empty `--dir` and the others were rebooted too, the job needs `--rebuild-ledger`, and says so. Format and protocol: five bytes for each
host in the ledger's record, and a field in a launcher's status. A backup that an older version made records no places, and is not protected.

**Independent check.** Stores of two and three hosts were moved to other paths, and their hosts rebooted. They ran, and a disk that was then wiped in its new place needed no operator.
