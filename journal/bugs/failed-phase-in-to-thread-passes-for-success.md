# A phase that failed under `asyncio.to_thread` passed for success

**Found by** an independent check of the clients.

**How it showed.** The last phase raised in a task that nobody awaited, and the job exited with 0. So it was if the task ran the phase itself.

**Cause.** The exit asked whether a pool had been the last to catch the exception. asyncio catches it in C, which leaves no frame.

**Fix.** The job also fails if the traceback begins in a coroutine that the exception has ended (python/epocharray/_unasked.py).

**Test.** `test_so_does_one_in_a_task_of_asyncio` in tests/python/test_half_done.py, which also runs on the newest Python.

**Cost.** A program that only looks at `task.exception()` of its last phase, and means to succeed, must call `job.leave()`. So must one that catches it,
and is then cancelled inside a `finally`.

**Rejected.** asyncio's own "never retrieved" is exact, but a program's exception handler hides it, and the task may be gone before the exit.
