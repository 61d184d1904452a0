# A phase that failed on a thread passed for success

**Found by** an independent check of the programs' interfaces.

**How it showed.** A program ran its phases on a thread. One raised, and the job exited with 0 and counted as finished.

**Cause.** Only the main thread's uncaught exception failed the job.

**Fix.** So does that of the thread which has run the latest phase or sync, by `threading.excepthook`.

**Test.** `test_an_error_of_the_thread_that_runs_the_phases_fails_the_job` in tests/python/test_half_done.py.

**Cost.** None.

**What remains.** An executor catches its task's exception. If nobody asks for that result, the library sees a program
that has caught an error and ended well.
