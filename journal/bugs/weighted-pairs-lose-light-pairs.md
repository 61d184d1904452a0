# A weighted bin took the rounding error of heavier pairs in other bins

**How it showed.** With one weight of 1e18 among weights of 1, bins that had no pair of that point were wrong, such as
395 for 290. With ordinary weights, a third of the bins differed in their last bits between 1 and 3 workers.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** For two tiles, a bin's weight was the difference of two cumulative sums. And all sums were plain float64, in
an order that depends on the tree.

**Fix.** The kernel sums each bin by itself. All sums and products of weights carry their rounding errors along, and the
total is rounded once. So the order matters only if a total lies within about 1e-25 of the middle between two float64
numbers, or if weights of both signs cancel to many digits.

**Test.** `test_weighted_counts_are_rounded_once_on_any_number_of_workers` in tests/cluster/test_searches.py, against
exact integers.

**Cost.** Weighted counts take about 1.6 times the CPU time (800,000 uniform points, 15 bins). A node's sum of weights
takes 16 bytes instead of 8, so a weighted count builds its own tree in place of one that an older version saved. In
C++, `TileKernels::weigh_between` replaces `weigh_within`.

**Independent check.** Weights of both signs, up to 2^40, gave the exactly rounded sums on 1 and 3 workers. A weighted
tree of the older version is built anew.
