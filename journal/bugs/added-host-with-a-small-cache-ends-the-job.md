# A host with a far smaller `--cache` that was added to a running job ended it

**How it showed.** Two hosts with 128 MiB ran `nbody`. A third joined with 3 MiB, and the whole job failed with "this work was planned with
3792640 bytes for each of 1 threads". Any program that pinned more than the new host's cache failed in the same way. Nothing was lost.

**Cause.** Work is sized for the caches of the hosts that are there when it is planned. The new host threw `CacheExhausted`, and an error of
one worker ends the job.

**Fix.** The ledger's record lists the launches that came when the job was under way. If `CacheExhausted` escapes from a phase on such a
host, its launcher exits with that error and the remedy. The other hosts see only a lost machine, and go on. On the hosts with which the job
began, the error ends the job as before. So does a program that pins too much everywhere, and a `--resume` with caches that are all too small.

**Test.** `tests/cluster/test_runs.py`, `an_added_host_whose_cache_is_too_small_leaves_and_the_job_goes_on`.

**Cost.** One recovery. The record has a new field, `added_launches`, of 8 bytes for each such host. A host that was started again counts as
added. A program can't catch this error around a phase on an added host. A program that calls `sync` itself gets the exception as before.
