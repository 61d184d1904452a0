# In Python, a task's refused write went unnoticed

**How it showed.** On first use, a body gave a `ThreadPoolExecutor` a task that served a queue. After a rollback the task's writes raised UsageError into a future that nobody looked at. The job hung, or
exited with 0 without those writes.

**Cause.** The fix of [thread-of-an-aborted-attempt-writes-in-the-next.md](thread-of-an-aborted-attempt-writes-in-the-next.md) took every task of an aborted attempt for one that is late with that
attempt's work, and let the retry commit without its writes.

**Fix.** No attempt commits in which such a task has tried to write. The write is dropped and does not raise, so that the task goes on and the body returns. The attempt is then repeated, as in
[work-left-in-a-queue-counts-twice.md](work-left-in-a-queue-counts-twice.md). A task that is only late ends meanwhile. If it writes while no body is running, it gets UsageError as before, and a line on standard error
says so. A task that writes in four whole attempts and never between them is serving them. The phase then fails with a UsageError that names the remedy. Why it can't be given the right answer:
tests/known_bugs/task-kept-from-an-aborted-attempt-cannot-write.

**Test.** `test_a_task_of_an_aborted_attempt_that_serves_later_ones_fails_the_job` and `test_a_late_task_that_never_stops_writing_is_ended_and_named` in tests/python/test_python.py.

**Cost.** An attempt in which a late task writes is run again. A late task is no longer ended by its first write.

**Found by** an independent check of the earlier fix.

**Independent check.** Five jobs with a pool got the exact counts through 23 kills. But the fix has caused a hang: a late task that loops until it reads its own write used to be ended by that write, and now went on
for ever. That is mended for the most part: [late-task-that-reads-its-writes-never-ends.md](late-task-that-reads-its-writes-never-ends.md).
