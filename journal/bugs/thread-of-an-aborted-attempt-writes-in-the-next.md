# In Python, a thread or task from an aborted attempt wrote to arrays in the next

**How it showed.** A body started a thread, or gave tasks to a pool that was made outside it, and an abort ended the body first. The thread did `x[row] += 1` during the retry, which did so
too. With three kills of a worker, rows held up to 5 in place of 3, with exit code 0. So it went with `job.sum` and attributes.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A write names no attempt, and counts in whichever is running.

**Fix.** For tasks only. `join` wraps `ThreadPoolExecutor.submit`, so that a task knows the attempt that it came from. Once that body has raised, its writes and contributions get
UsageError. The body's end waits for those that are under way. Other threads, and C++, are still open: tests/known_bugs/work-left-with-an-older-thread-counts-twice.

**Test.** `test_tasks_of_an_aborted_attempt_write_nothing_in_the_next` in tests/python/test_python.py.

**Cost.** `x[5] = 1` takes 3.5 µs of CPU time in place of 2.9, and a checkout of one row 6.0 in place of 5.0 (the best of 45 batches, on a busy machine). `phase.sum` of a number takes 4.1 in place of 2.2,
with the checks for masks. A task that a body submits to serve later attempts too can't write in them: tests/known_bugs/task-kept-from-an-aborted-attempt-cannot-write.
That is kept, since it is far rarer than an abort during `pool.map` or Dask.

**Independent check.** At first `Thread.start` was wrapped too. That broke right programs, whose body starts its threads on first use and always waits for their work. After one rollback, a
`multiprocessing.pool.ThreadPool` and an asyncio loop's thread raised, and a queue's one thread hung the job. With `map_async`, or a queue of eight threads, the retry's writes were lost, with exit code 0.
So that half was undone, as `test_threads_that_an_aborted_attempt_has_started_may_serve_the_next` shows. All of those now work through a rollback, and so do `asyncio.to_thread`, `Timer`,
a subclass of `Thread` that starts threads, an executor that is made on first use, Dask and a `fork`. Through four real kills, three workers with either kind of pool got the exact counts.

**Since then** such writes are dropped in place of refused ([refused-write-of-a-task-goes-unnoticed.md](refused-write-of-a-task-goes-unnoticed.md)), and most
other threads are covered too ([work-left-in-a-queue-counts-twice.md](work-left-in-a-queue-counts-twice.md)).
A second check kept a `ThreadPool` and an executor through six kills of workers on three hosts. Every row was counted rightly.
