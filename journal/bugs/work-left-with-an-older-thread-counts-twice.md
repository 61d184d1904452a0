# Work that an aborted attempt had left with a thread counted twice

**How it showed.** An abort ended a body, or an item of `Job::for_each`, while a thread of the program's own still had work from it. If no retry waited for that
work, it counted beside the retry's, with exit code 0. The earlier fixes had three faults of their own: old work failed the retry with `Overlap`, a Python task that had
lost its first guess never ended, and a task that served a queue for good failed the job.

**Cause.** A write named no attempt, and any thread could write.

**Fix.** Every change names its attempt: see [../attempts.md](../attempts.md). The draining retry, the patch of `ThreadPoolExecutor` and the dropped writes are gone.

**Test.** tests/cluster/programs/attempts.cc, and in tests/python/test_python.py the tests from `test_a_task_of_an_aborted_attempt_adds_nothing_to_the_next` to
`test_a_late_task_that_waits_to_see_its_own_writes_ends`.

**Cost.** A program whose own threads write needs a handle, and gets an error that says so.

**Found by** independent checks of the earlier fixes.
