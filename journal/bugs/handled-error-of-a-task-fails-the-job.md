# A job failed for a task's error that it had handled

**Found by** an independent check of recent fixes to the clients.

**How it showed.** The last phase raised in a task of asyncio. The job failed at its exit, after `except*`, `gather(return_exceptions=True)`, or the later cancellation of the task.

**Cause.** It guessed from the coroutine's last instruction whether anybody had taken the error.

**Fix.** That guess is gone. asyncio's futures record whether they were asked, so the job keeps those that are pending at the error, and looks at them at its exit.

**Test.** `test_so_does_one_in_a_task_of_asyncio` in tests/python/test_half_done.py.

**Cost.** In a program that has imported asyncio, one pass over Python's objects when a phase fails on a thread or in a task.
