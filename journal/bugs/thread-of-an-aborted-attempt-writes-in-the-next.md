# In Python, a thread or task from an aborted attempt wrote to arrays in the next

**How it showed.** A body started a thread, or gave tasks to a pool that was made outside it, and an abort ended the body first. The thread did `x[row] += 1` during the retry, which did so
too. With three kills of a worker, rows held up to 5 in place of 3, with exit code 0. So it went with `job.sum` and attributes.

**Cause.** A write names no attempt, and counts in whichever is running.

**Fix.** `join` wraps `Thread.start` and `ThreadPoolExecutor.submit`, so that a thread or task knows the attempt that it came from. Once that body has raised, its writes and contributions get
UsageError. The body's end waits for those that are under way.

**Test.** `test_threads_and_tasks_of_an_aborted_attempt_write_nothing_in_the_next` in tests/python/test_python.py.

**Cost.** A thread that a body starts and keeps for later attempts can't write once that body has raised. A `ThreadPoolExecutor` may be kept. Work that reaches an older thread in
another way, and C++, are still open: tests/known_bugs/work-left-with-an-older-thread-counts-twice.
