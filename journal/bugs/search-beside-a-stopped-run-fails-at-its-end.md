# A search beside a stopped run failed at its end

**Found by** an independent check of the checkpoints.

**How it showed.** With 100,000 points or more, `knn`, `pairs`, `fof` and `match` did all their work, and failed in the phase 'drop the trees'.

**Cause.** A guest's `derive` leaves its arrays ordinary. The tree took "the states are not derived" to mean that a copy had replaced them, and so dropped one array twice.
The tests of guests had 3,000 points, too few for a derived tree.

**Fix.** The tree asks whether the two are the same array. The other uses of `is_derived` in trees/ are right for a guest.

**Test.** `searches_whose_trees_would_be_derived` in tests/cluster/test_guests.py.

**Cost.** None.
