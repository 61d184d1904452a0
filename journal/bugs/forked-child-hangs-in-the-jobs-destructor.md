# A forked child hung in the Job's destructor

**How it showed.** A C++ worker forked, and the child returned from `main`. It never ended, and its parent and the job waited for
it.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The destructor called `leave` in the child, which has none of the library's threads.

**Fix.** In a forked child the destructors of a Job, a write checkout and Scratch do nothing, and an uncaught exception is not the
job's failure. Every call that needs the worker's loop throws UsageError, as in Python.

**Test.** `test_a_mistake_neither_crashes_nor_hangs_a_worker` in tests/cluster/test_api.py.

**Cost.** A child of a process that has joined a job can't join one without an `exec`.

**Independent check.** Children of a process pool can still call `ea.knn` after their parent has.
