# Large gathers took 30 MiB for each thread outside the cache

**How it showed.** Eight threads that each gathered 2 million records took 240 MiB beyond the cache, where the documents allow 48.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each thread sorted up to 2 million indices at a time, in vectors that grew by doubling.

**Fix.** The threads of a worker share that window, and the slices that go to the loop.

**Test.** `test_large_gathers_keep_to_the_memory_bound` in tests/cluster/test_api.py.

**Cost.** With T threads, a gather of more than 2 million / T indices may read a block several times. That was not timed.

**Independent check.** Sixteen threads that each gathered a million random records got the right ones. They ran in Python, whose own copies hid what
the library took.
