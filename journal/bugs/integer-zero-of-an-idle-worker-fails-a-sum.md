# An idle worker's integer 0 failed a sum of floats

**How it showed.** `phase.sum("total", sum(x[rows].sum() for rows in phase.share(x)))` was right on one worker. On several it failed
whenever one got no rows.

**Cause.** Python's `sum` of nothing is the integer 0, and contributions of different types or lengths were refused.

**Fix.** Integers that meet reals count as reals, unless that would round one. In a sum, a single integer 0 also fits any length.

**Test.** `sums_of_an_idle_worker` in tests/python/half_done.py, and tests/unit/cluster/collectives/changes_test.cc.
