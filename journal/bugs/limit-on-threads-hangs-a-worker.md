# A limit on threads hung a worker, or aborted it without a cause

**How it showed.** `knn` ran under `ulimit -u` from 1 to 44. At 15, 16 and 17 it hung. At other values, and under a low `ulimit -v`, workers aborted with
"terminate called without an active exception", or the only message was "Resource temporarily unavailable".

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** If only some of its threads start, Asio's pool waits in its constructor for those that have. The ledger of one host used such a pool, and so did the lookups of hosts' names.
`RealLoop` did not stop the threads that it had started either.

**Fix.** `ThreadPool` makes do with the threads that it gets. `RealLoop` stops its threads, and throws. The error names the limits (`start_thread`).

**Test.** `tests/cluster/test_limits.py`.

**Cost.** None.

**Independent check.** With 0 to 12 threads allowed for a worker, no job hung or aborted. A limit on the launcher's own threads was not tried.
