# `pairs --weight` took more memory with every save, and a long count failed

**How it showed.** With 1,000 bins and about 1,000 saves, a worker with a cache of 0.6 MiB took 500 MiB. With 10,000
bins the count ended at the limit of the results that are kept for replays.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The sums were reductions, of 70 integers for each weighted bin, and a pass keeps the results of all of its
saves. Plain counts grew too, by 16 bytes for each bin and save.

**Fix.** Each item writes its sums to an array, and one phase at the end adds them up. The same worker now takes 53 MiB.

**Test.** `test_the_saves_of_a_weighted_count_keep_nothing_for_each_bin` in tests/cluster/test_searches.py.

**Cost.** Two more syncs, and 24 bytes in the store for each bin and item. A count that an older version began can't be
resumed.

**Independent check.** A count that the older version began was resumed rightly or refused. With 3,000 bins and over 300
saves no process took more than 42 MiB. Counts and sums agreed with SciPy's. They also did after three kills.
