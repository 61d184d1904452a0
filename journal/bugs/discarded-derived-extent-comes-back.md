# A discarded extent of a derived array came back

**Found by** an independent check of derived arrays.

**How it showed.** A phase discarded whole extents while it had a view of them open. After a loss the recipe's values
were back, or the job failed.

**Cause.** A pinned block was written with zeros, and not discarded. So its extent was kept, with the checksum of zeros.

**Fix.** A pinned block is zeroed in the cache, and counts as discarded like any other.

**Test.** `test_discarded_extents_stay_zeros` in tests/cluster/test_derived.py.

**Cost.** None.
