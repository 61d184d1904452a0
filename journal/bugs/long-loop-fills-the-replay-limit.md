# A long loop filled the run's saved results by itself

**How it showed.** A loop of 2^20 items that contributed nothing ended at its 1025th save, having used up the 1 GiB that a run may
keep for replay. Each worker then had 2 GB of memory.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Every save kept its whole list of unfinished items for good, once in the metadata and once in the Results.

**Fix.** Saving a phase empties the list of the one before it. A replay needs to know only that such a save was not the last. The
Results that the program gets no longer hold the list.

**Test.** `test_what_a_loop_keeps_for_a_replay_does_not_grow_with_its_items` in tests/cluster/test_long_loops.py.

**Cost.** Each save still keeps the program's own results and some tens of bytes. An older build can't resume a loop that this one
has saved.

**Independent check.** A `knn` that saved every 20 ms was killed five times, with a `drop` before its last `--resume`. Its output was that of a run
without faults, also when the last release had begun it.
