# A phase that failed in an executor's task passed for success

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** `ThreadPoolExecutor().submit(main)` exited with 0 although a phase had raised.

**Cause.** The executor keeps the exception until somebody asks.

**Fix.** The job keeps the error of its latest phase or sync. At the exit its traceback shows who caught it last. If that is a pool, the job fails.

**Test.** `test_a_failed_phase_in_a_task_that_nobody_asks_fails_the_job` in tests/python/test_half_done.py.

**Cost.** A program that only looks at `future.exception()` of its last phase, and means to succeed, must call `job.leave()`.

An exception that the task raises outside the library's calls is still the program's to ask for.
