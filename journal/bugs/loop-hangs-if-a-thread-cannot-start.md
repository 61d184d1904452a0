# `Job::for_each` hung if one of its threads could not start

**How it showed.** Under a limit on processes or address space, the job sat with no progress and no message.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The saver had started, and waited for threads that never came. The calling thread, unwinding, waited for the saver.

**Fix.** All threads are started first, and wait. The saver is started last. If any can't start, none runs, and the call throws
the system's error.

**Test.** `test_a_thread_that_cannot_start_is_an_error` in tests/cluster/test_long_loops.py.

**Cost.** None.

**Independent check.** With the saver started first again, the test hangs until its limit, and fails.
