# A worker's folder that was put back passed for marked, and an opening undid saved phases

**How it showed.** Of three hosts, C was out, and A and B saved six phases. A's folder `worker-0` was put back to a copy from before those, and B fell silent.
A and C opened the store at the old commit, and ran the six phases again.

**Found by** an independent check of the opening, by reading and then on real processes ([opening-check.md](../opening-check.md)).

**Cause.** The mark vouched for the launcher's folder. That was enough while it held etcd's files, but the commits are in the workers' folders, which may be other disks.

**Fix.** At each sync a worker writes the epoch beside the mark in `/dev/shm`. A host whose disks are all behind that epoch is not marked.

**Test.** `a_workers_files_are_put_back` in tests/cluster/test_opening.py.

**Cost.** Six system calls for each sync on several hosts, none of which touches a disk. A rollback by one commit, whose sync has returned only on other hosts, still goes unnoticed.
