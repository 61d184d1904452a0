# A search with several threads and small blocks failed with CacheExhausted

**How it showed.** `knn -k 32` with two threads, 4 MiB of cache and blocks of 4 KiB failed while it wrote its output.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** That of [gather-exhausts-a-cache-that-has-free-frames](gather-exhausts-a-cache-that-has-free-frames.md): the shuffle
takes most of the cache as scratch, and then reads scattered ranges.

**Fix.** The same.

**Test.** `test_a_search_finishes_with_threads_small_blocks_and_a_small_cache` in tests/cluster/test_knn.py.

**Cost.** None.

**Independent check.** On each of three workers, three threads gathered for 15 s while two others pinned the whole cache again and
again. Every call gave the right values or threw CacheExhausted. None hung.
