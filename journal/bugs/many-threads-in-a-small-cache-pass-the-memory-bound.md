# Many threads in a small cache made gravity pass the bound on memory

**How it showed.** `bench job` with 16 threads took 73 MiB beyond a cache of 64 MiB, and with 32 threads 101 MiB beyond one of 128 MiB.
The bound is 48 MiB.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A solver needs about 4 MiB for the cells and lists of one call, however small its pools are. Every thread had a solver, and the
cache can give up only three eighths of itself for them.

**Fix.** Only as many threads solve as that share pays for, and two more. `Job::limit_threads` makes a worker's loops start fewer threads,
so no thread waits for another, and a recovery has nothing new to wait for. Plans still go by `--threads`, so the digests of the
neighbours and of the motion are the same as before.

**Test.** `tests/cluster/test_bench_job.py`, `many_threads_keep_the_bound_of_a_small_cache`.

**Cost.** With less than about 11 MiB of cache for each thread, gravity may leave some threads idle. `Job` has one more call.

**Independent check.** `bench job` with 8 threads in 32 MiB, with a machine killed in each of three steps, gave the digest of the motion that a clean
run gives, here and at b18f87d.
