# After an uncaught exception, a Python job waited for ever for a thread

**How it showed.** Each worker had a thread that served a queue, and was no daemon. A phase raised. All workers printed their tracebacks, and the job then kept its hosts for ever, and showed the phase as running.

**Cause.** The package fails the job in `atexit`, which Python runs only once all such threads have ended. The line that would have ended them came after the phase.

**Fix.** Under a launcher, `join` wraps `sys.excepthook`. If such threads are still there 5 s after an uncaught exception, the worker fails the job with that exception, names them, and exits with 1.

**Test.** `test_an_uncaught_error_ends_the_job_though_threads_wait_for_work` in tests/python/test_python.py.

**Cost.** A thread that needs longer than that is cut short, as it already was when any other worker of the host had exited.

**Found by** the developers, by reading.

**Independent check.** A job of one worker ends with 1 and the right cause, also from `with job:`. So does one of three, after `sys.exit` in a phase. `sys.exit` between phases still hangs, and with one worker so does
`job.fail`: tests/known_bugs/exit-waits-for-ever-for-a-thread. Most of that has since been fixed: [exit-waits-for-threads-that-nothing-can-wake.md](exit-waits-for-threads-that-nothing-can-wake.md).
