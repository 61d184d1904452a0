# The science commands pinned all of a small cache

**How it showed.** With `--threads 16 --cache 2MiB`, three to five of the five commands failed with "has pinned all 25 blocks".

**Cause.** Only gravity fitted its threads to the cache. Each item of the other passes pins several blocks.

**Fix.** `open_inputs`, which every command calls, limits the loops to one thread for each 24 blocks that can be pinned. That is what the least cache gives one thread, with which every pass is known to work. The true need of each pass was not measured.

**Test.** `test_many_threads_in_the_least_cache` in tests/cluster/test_ordinary_input.py.

**Cost.** Below about 2 MiB of cache for each thread, some threads are idle.

**Found by** an independent check.
