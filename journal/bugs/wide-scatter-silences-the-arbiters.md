# A scatter over many extents of another writer stalled the arbiters

**How it showed.** A scatter of one record into each of 60,000 extents, in which another worker had written, held a worker's loop
for 40 s. The worker was taken for dead in every attempt.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each part of the batch waited for a recall, and each waiting part was compared with all others at every try, without a
yield.

**Fix.** The waiting claims are ordered by extent, so a part meets only those of its own. A large batch yields the loop.

**Test.** `test_a_wide_scatter_silences_no_arbiter` in tests/cluster/test_api.py.

**Cost.** None.

**Independent check.** Three workers at once scattered neighbouring records into the same 8,000 extents, with a failure timeout of 2 s. No epoch was
aborted, and every record was right.
