# After `sys.exit` or `job.fail`, a Python job waited for ever for a thread that nothing could wake

**How it showed.** A worker had a thread that was no daemon, and waited on a queue. The program called `sys.exit(3)` or `job.fail`, and ended. The job kept its hosts for ever.

**Cause.** Python waits for such threads before it runs `atexit`, where the package ends the job. A time limit for them cuts right programs short ([exit-cuts-a-threads-output-short.md](exit-cuts-a-threads-output-short.md)).

**Fix.** There is no time limit. Once the main thread has ended, a watcher asks Linux each second what every thread but the library's is doing (python/epocharray/_deadlock.py). Suppose that all wait, with no timeout, for a lock that no other
process shares, and none has run since the last look. Suppose too that none is in the library, and that the program handles no signal. Then none can ever run again, so the worker fails the job, names them, and exits with 1. In any doubt it
waits on, as Python does. So a thread that polls still keeps the job: tests/known_bugs/exit-waits-for-ever-for-a-thread.

**Test.** `test_a_job_ends_though_a_thread_waits_for_ever_after_the_main_one` in tests/python/test_python.py. The test after it has threads that a signal, a daemon and another process wake.

**Cost.** The exit code is 1, whatever `sys.exit` was given, which Python does not tell. The watcher starts from a private hook of `threading`; without that, or without /proc, all is as before.

**Found by** an independent check of [uncaught-error-waits-for-ever-for-a-thread.md](uncaught-error-waits-for-ever-for-a-thread.md).

**Independent check.** The test fails without the fix, and the types check. A thread that slept, computed, ran a phase or asyncio, or waited for a child, a daemon, a C thread or a pool, finished as before, with the same
exit code. But in a script named `ea-reduce.py` it was cut short: [exit-cuts-short-a-program-named-like-the-librarys-threads.md](exit-cuts-short-a-program-named-like-the-librarys-threads.md).
