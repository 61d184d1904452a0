# In a periodic box, gravity with several threads passed the bound on memory

**How it showed.** A worker may take 48 MiB beyond its cache. One step of `nbody --box 1` took this much, in MiB:

| Points | Threads | Cache | Before | After |
|---|---|---|---|---|
| 600,000 clustered | 2 | 16 | 53 | 43 |
| 600,000 clustered | 8 | 48 | 67 | 42 |
| 600,000 uniform | 8 | 48 | 52 | 37 |
| 250,000 uniform | 8 | 48 | 101 | 37 |
| 250,000 uniform | 1 | 16 | 46 | 48 |

**Cause.** A solver was counted as 4 MiB beside its pools. In a box it took 7, and 22 at an accuracy of 1e-4: more cells are pinned at once, and its lists are longer.
And for up to 262,144 points each thread made a mesh of its own, which took up to 11 MiB with its scratch.

**Fix.** A box counts its own figure, which grows with the accuracy. It limits the threads in a small cache, and a large cache gives up room for the lists. A worker's threads share one mesh.
Five runs with different caches and threads gave the same bits as before.

**Test.** `test_many_threads_keep_the_bound_in_a_periodic_box` in tests/cluster/test_bench_job.py.

**Cost.** In a box, threads may stay idle if each has under about 22 MiB of cache, or 70 MiB at an accuracy of 1e-4. One solver always runs, and at finer accuracies than the default it may
need more than a small cache can give up: that is [still open](../../tests/known_bugs/fine-accuracy-passes-the-memory-bound-in-a-small-cache).

**Found by** an independent check of [an earlier fix](gravity-passes-the-memory-bound-in-a-small-cache.md).

**Independent check.** The test fails without the fix. With 1, 4 and 6 threads and 16 to 160 MiB, forces have the bits of the version before, and the cache changes none of them. They meet their accuracy against Ewald's sums.
Runs on a shared mesh kept their bits through 4 and 20 killed workers, and when they were resumed from the version before.

**A second check.** The test fails without the fix. With 4 or 8 threads in 16 to 256 MiB, a worker took at most 40 MiB beyond its cache. Eight runs with various threads and caches gave the bits of the version before.
Those bits depend on the threads and on a small cache, as they did before, and docs/nbody.md now says so. In 25 runs on a shared mesh, 80 kills and pauses changed no bit; at least two aborts came while it was being made.
ThreadSanitizer found nothing in four runs without faults, with 4 and 8 threads.
