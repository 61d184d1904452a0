# A host with a far smaller `--cache` that was added to a running job ended it

**How it showed.** Two hosts with 128 MiB ran `nbody`. A third joined with 3 MiB, and the whole job failed with "this work was planned with
3792640 bytes for each of 1 threads". Any program that pinned more than the new host's cache failed in the same way. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Work is sized for the caches of the hosts that are there when it is planned. The new host threw `CacheExhausted`, and an error of
one worker ends the job.

**Fix.** The ledger's record has the least cache, for a worker and for a thread, of the hosts that began the job. If `CacheExhausted` escapes
from a phase on a host with less, its launcher exits with that error and the remedy. The other hosts see only a lost machine, and go on. On any
other host the error ends the job as before. So does a program that pins too much everywhere, and a `--resume` with caches that are all too small.

**Test.** `tests/cluster/test_runs.py`, `an_added_host_whose_cache_is_too_small_leaves_and_the_job_goes_on`.

**Cost.** One recovery. The record and each registration have two more numbers. A program can't catch this error around a phase on such a
host. A program that calls `sync` itself gets the exception as before.

**Independent check.** The first fix listed the launches that came late, and by mistake listed those that began the job too. So no program could
catch the error around a phase, even on one host, and a restarted host left although its cache was as large as any. It now goes by the size of
the cache (`hosts_with_as_much_cache_as_the_job_began_with_may_catch_its_exhaustion`). Hosts that all come back with small caches set the measure
anew (`hosts_that_all_come_back_with_too_small_a_cache_do_not_leave_the_job_to_each_other`). Two small hosts that left a job of five at once did not end it.
