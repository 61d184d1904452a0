# Without leases, a program that changed a worker's files through a mapping was not noticed

**How it showed.** Where leases are forbidden, another program mapped a running worker's `blocks`, put an old block back, and kept the mapping. The next sync returned, and the loss of the other machine then gave `DataUnavailable`.

**Cause.** A worker [asks for a lease](store-through-an-open-mapping-leaves-one-copy.md) to learn whether a writer is left. It asked only on six local file systems, and took "no leases here" for "no writer".

**Fix.** It asks on every file system, and assumes a writer unless the lease is granted. `/proc` can't stand in for the lease, since it hides root's processes from a user, and so would rule nothing out on a usual host.
overlayfs grants a lease in spite of a mapping whose descriptor is closed. That is [an open bug](mapping-without-a-descriptor-on-overlayfs-leaves-one-copy.md).

**Test.** `test_a_mapping_is_found_by_the_next_sync_also_without_leases_or_on_overlayfs` in tests/cluster/test_live_folders.py. No test runs on NFS or Lustre.

**Cost.** Where no lease is granted, each sync reads the worker's whole disk. An empty phase on 690 MB took 2.6 s, for 20 ms, on a loaded machine, and that grows with the store.
With `EPOCHARRAY_NO_MAPPED_WRITERS` an operator says that no program maps the files, and gets the old speed. File systems with leases read no more than before.

**Found by** an independent check of the fixes.

**Independent check.** At first the worker also read `/proc/*/maps` on overlayfs. That slowed plain use on a busy host, a small `knn` from 1.2 s to 16.6 s, and the fix's own test ran out of time. That part is undone, and the test's case for overlayfs now keeps a descriptor.
Both cases fail without the fix. Jobs of a user who is not root gave the right answers on overlayfs and tmpfs.

That undoing was checked in turn. On a loaded host, a small `knn` took 2.8 and 3.8 s on overlayfs, and 3.2 and 4.4 s beside it, and wrote the same bytes. The test's case for overlayfs fails at 5b1c8179, and the open bug's script shows the case that it no longer covers.
