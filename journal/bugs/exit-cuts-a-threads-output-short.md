# After `sys.exit(2)`, a Python worker lost its thread's output and its exit code

**How it showed.** A program gave the writing of a file, which took 9 s, to a thread, and called `sys.exit(2)`. The file was empty, and the job's exit code was 1. So it was after `job.leave()` too, and in a program
that had caught that exception and then ended well, with `raise SystemExit(0)`. Before, the file was whole, and the codes were 2 and 0. Also, a job hung again after an uncaught exception if it had a busy
`ProcessPoolExecutor` that was imported after `join`.

**Cause.** A fix of tests/known_bugs/exit-waits-for-ever-for-a-thread, which was in no release, gave the other threads 5 s after `job.fail`, or `sys.exit` with a code other than 0. But a thread that is at work
can't be told from one that waits for ever. And the time began in a private hook of Python's, before which that pool's own hook ran, and waited.

**Fix.** That fix is undone. The old bug is the lesser: it loses nothing, and a program that has it hangs without this package too.

**Test.** `test_a_thread_may_finish_its_output_after_sys_exit` in tests/python/test_python.py.

**Cost.** The old bug is open again.

**Found by** an independent check of the fix.

**Independent check.** On two workers, a thread's 9 s of writing ran to its end after `sys.exit(2)`, also after `job.leave()` or `job.fail`, and as a task of a `ThreadPoolExecutor`. The exit code was 2, and 0 in the program
that caught the exception. An uncaught exception ended a job with a busy `ProcessPoolExecutor` that was imported after `join`. All that holds with and without the later
[exit-waits-for-threads-that-nothing-can-wake.md](exit-waits-for-threads-that-nothing-can-wake.md).
