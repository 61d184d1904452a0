# With a small cache, gravity passed the bound on memory

**How it showed.** `bench job` on 32 workers took 51 MiB beyond a cache of 16 MiB, where 48 are allowed. With a cache of
32 MiB, two threads took 62 MiB more and four took 90. They now take 39 and 47.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** If the cache could not lend 11.5 MiB for each thread's solver, they lay beside it in full.

**Fix.** Such solvers now share 5 MiB, and the cache gives up three eighths for several of them. Their pools are only
caches of opened cells: one takes more from the heap while more cells are pinned, and the forces are the same bit for
bit. Each thread still needs some MiB, so many threads with under 8 MiB of cache each pass the bound:
see [the later fix](many-threads-in-a-small-cache-pass-the-memory-bound.md).

**Test.** `test_the_solvers_of_two_threads_keep_the_bound_of_a_small_cache` in tests/cluster/test_bench_job.py.

**Cost.** Below about 100 MiB of cache for one thread, or 25 MiB for each of several, leaves are opened more often.
Gravity then took up to a fifth longer.

**Independent check.** One worker took a step of `nbody` on 600,000 clustered points, with 1 to 8 threads in 8 to 64 MiB of cache. In open space it took
38 to 46 MiB beyond its cache, also at an accuracy of 1e-4. In a periodic box, four threads in 64 MiB took 40, but **three threads in 16 MiB took 50 to 51.** The main job, which
has the bound of 48, is in open space. Runs on pretend hosts that were resumed with larger caches and fewer threads gave the bits of a clean run.
The excess in a box was [mended later](periodic-gravity-passes-the-memory-bound-in-a-small-cache.md).
