# A long `get_scattered` on a sparse array made its worker look dead

**How it showed.** One call of 4 million ranges of an unwritten array answered no ping for 16 s. The epoch was aborted, and the
next worker that ran the item fell silent in turn.

**Cause.** Nothing in such a call has to wait, so it never left the loop.

**Fix.** `Turn` lets long work yield after 20 ms. Scattered reads, batches of checkouts, the prefetcher and discards use it.
Sorting the ranges of one batch of checkouts still takes one turn.

**Test.** `test_a_long_read_silences_nobody` in tests/cluster/test_api.py.

**Cost.** One pass through the loop every 20 ms.
