# On overlayfs, a write through a mapping whose descriptor was closed went unnoticed

**How it showed.** Another program mapped a running worker's `blocks`, closed the descriptor, and put an old block back. The next sync returned, and the loss of the other machine then gave `DataUnavailable`.

**Cause.** A worker [asks for a lease](mapping-without-leases-leaves-one-copy.md) to learn whether a writer is left. Such a mapping holds only the file underneath, so overlayfs grants the lease.

**Tried.** Reading `/proc/*/maps` missed processes that the worker may not inspect, and with 1,900 processes a small `knn` took 16.6 s for 1.2 s. Always assuming a writer would make each sync read the whole store, in every container without a volume.

**Fix.** A store on several hosts is refused on overlayfs, unless `EPOCHARRAY_NO_MAPPED_WRITERS` rules such writers out. On one host, the descriptor's close is still reported. So a program that has once had a file open for writing counts as a writer for the rest of the worker's life. Readers cost nothing.

**What it does not tell.** On one host, a mapping whose descriptor was closed before the worker started. Its writes count as corruption, which checksums and the scrub find.

**Test.** In tests/cluster/test_live_folders.py: `test_a_mapping_is_found_by_the_next_sync_also_without_leases_or_on_overlayfs`, which now closes the descriptor, and `test_a_store_on_several_hosts_is_refused_on_overlayfs`.

**Cost.** Containers of a job on several hosts need a volume.

**Found by** an independent check.

**Independent check.** The old script passes, and the changed test is stricter. But the case above is real: with a mapping from before the worker's start, a sync returned with one sound copy,
and a second loss lost the block. It was [mended later](older-mapping-on-overlayfs-leaves-one-copy.md).
