# Reductions of more than 256 MiB crashed their worker

**How it showed.** A worker that gathered that much died of a broken invariant, again and again, and nothing named the limit of 4
MiB.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The size was checked only where contributions are combined. A leaf of the sync tree sent its own unchecked.

**Fix.** Each worker checks its own contribution before it sends it. The sync is refused on all workers, as for any other that is
too large.

**Test.** `test_a_mistake_neither_crashes_nor_hangs_a_worker` in tests/cluster/test_api.py.

**Cost.** None.

**Independent check.** An array, an attribute and a name of 300 MB from the last rank, and gathers that are too large only together, each failed the
job with the limit named. No worker was restarted.
