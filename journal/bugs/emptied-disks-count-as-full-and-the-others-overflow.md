# Emptied disks counted as full, and the others overflowed

**Found by** an independent check of 0.2.0 with nearly full quotas.

**How it showed.** Five hosts filled 86% of their quotas with an array, dropped it, and filled another. A later turn ended with `OutOfDisk`, while one disk was half empty.

**Cause.** A worker counted as near its quota by its allocated bytes. Those include free slots, which stay for 5 s after a large drop. So empty workers passed their share on.

**Fix.** Both places that judge this use `Store::bytes_in_use`.

**Test.** tests/python/test_refilled_disks.py. A half-size copy of the original case, on one busy host, passed without the fix. So the test asks
whether an emptied worker keeps its own writes.

**Cost.** None.

**What remains.** The other workers learn of the room only at the next checkup. Nothing bounds the extra share of a worker that is not near its quota.
