# A long `get_scattered` on a sparse array made its worker look dead

**How it showed.** One call of 4 million ranges of an unwritten array answered no ping for 16 s. The epoch was aborted, and the
next worker that ran the item fell silent in turn.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Nothing in such a call has to wait, so it never left the loop.

**Fix.** `Turn` lets long work yield after 20 ms. Scattered reads, batches of checkouts, the prefetcher and discards use it.
Sorting the ranges of one batch of checkouts still takes one turn.

**Test.** `test_a_long_read_silences_nobody` in tests/cluster/test_api.py.

**Cost.** One pass through the loop every 20 ms.

**Independent check.** Three workers each read 3 million random rows and a long stride of an unwritten array of 512 GiB, and prefetched all of it. One
discarded it. With a failure timeout of 2 s, no epoch was aborted.
