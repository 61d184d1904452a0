# A task that wrapped its phase's error let the job exit with 0

**How it showed.** The last phase failed in a task of asyncio that nobody asked, and the task raised another error from that
one, or was cancelled. The job exited with 0, and printed nothing.

**Cause.** The package searched asyncio's futures for the very exception, to learn whether anybody had taken it.

**Fix.** It no longer asks. A last phase that fails in an event loop, or on another thread than the main one, fails the job
at its exit, unless the program calls `job.leave()`.

**Test.** `test_so_does_one_in_a_task_of_asyncio` in tests/python/test_half_done.py.

**Cost.** A program that catches such an error, and runs no further phase, needs that one call.
