# An item with a thread of its own counted twice after a recovery

**How it showed.** Eight items each added 1 to a sum on a thread of their own, while they read in `overlap_saves`. After a kill
the sum was 10, with exit code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The recovery gave two waiting items to other workers, and ended them after the next attempt had begun. They had left
their overlap by then, so their threads were let through, and made the items hold the gate again.

**Fix.** `SaveGate::note_helper` also throws the abort's exception while any item must end. It does not throw for every abort: the
other items end before the next attempt begins, and their threads may be OpenMP's, which can't take an exception.

**Test.** `test_an_item_with_a_thread_of_its_own_counts_once` in tests/cluster/test_long_loops.py.

**Cost.** None.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.
