# A daemon thread in the library aborted Python at its exit

**How it showed.** A monitor thread called `job.counters()` in a loop. After the job had been left, workers died with SIGABRT, and
the launcher exited with 134.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The thread came back for the GIL while the interpreter was ending. Python then ends the thread, by an unwinding that
met a `noexcept` destructor.

**Fix.** At exit, once the job is over, the package waits until no thread is in a call. New calls raise without giving up the GIL.
It does not wait in `leave` or `fail`, which a callback may call while another thread waits for that callback.

**Test.** `test_a_daemon_thread_that_is_in_the_library_does_not_spoil_the_end` in tests/python/test_python.py.

**Cost.** The exit waits up to ten seconds for a daemon thread that is inside a phase's body.

**Independent check.** A daemon thread that caught the error and called again still crashed the worker, mostly with SIGSEGV. Raising the error ran a
function written in Python, where the thread could give up the GIL and be ended. It now runs none. The test's program `monitored_stubbornly` shows it.
Six kinds of call and three ways to end then passed.

A second check had four daemon threads fail in six more kinds of call, after `leave`. No worker crashed.

**Later.** The test failed once on a crowded machine. Leaving at exit made the threads raise, and one still held the lock of `stderr` for its traceback when Python
ended, which aborts. A daemon thread now ends without a traceback if the exit has caused its error, and the test requires that. A program that calls `leave` itself must stop its threads first.

**Independent check.** That change left the exit codes of `sys.exit(3)` and of an uncaught UsageError alone. But it hid an error: a daemon thread that an exit handler waited for could not
save its output, and nothing said so. And it missed one: a read that waits while the job ends gets Fenced, which still printed a traceback. A daemon thread now reports any of the library's errors at
the exit in one line, which takes no lock. `test_a_daemon_thread_that_the_exit_cuts_short_says_so_in_one_line` in tests/python/test_setup.py shows both.
