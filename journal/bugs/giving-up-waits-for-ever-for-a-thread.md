# After `sys.exit(3)` or `job.fail`, a Python job waited for ever for a thread

**How it showed.** A worker had a thread that was no daemon, and waited for work. The program called `sys.exit(3)` between phases, and the other workers waited for it for ever. A job of one worker
hung also after `job.fail`.

**Cause.** Python waits for such threads before it runs `atexit`. The fix of [uncaught-error-waits-for-ever-for-a-thread.md](uncaught-error-waits-for-ever-for-a-thread.md) used `sys.excepthook`,
which sees neither.

**Fix.** One rule takes that hook's place: once the main thread has ended in failure, the others get 5 s. The time starts in the hook that Python runs before it waits, which is private, but which
`concurrent.futures` uses too. A failure is an uncaught exception, `job.fail`, or `sys.exit` with a code other than 0 that the program did not catch. To learn that code, `join` wraps `sys.exit` under a launcher.
A main thread that ends well still leaves the job to the others for as long as they like. `raise SystemExit(3)` is still open: tests/known_bugs/exit-waits-for-ever-for-a-thread.

**Test.** `test_so_does_giving_up` and `test_a_thread_may_go_on_with_the_job_once_the_main_one_has_ended_well` in tests/python/test_python.py.

**Cost.** A thread that needs longer is cut short, and the job's exit code is then 1. Python 3.12.0 to 3.12.2 can start no thread that late, so there the job should still hang, now also after an uncaught exception. Only 3.11 was tried.

**Found by** an independent check of the earlier fix.
