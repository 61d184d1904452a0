# In Python, a pool's task from an aborted attempt added to the next attempt's sums

**How it showed.** A phase gave its items to a `ThreadPoolExecutor` that was made outside the body, and a worker was killed. One task's result raised the abort, and
the others ran on. Twelve items were counted as 15, with exit code 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** `phase.sum`, `min`, `max` and `gather` went straight to the job. Only `share` and `for_each` checked that their attempt was still running.

**Fix.** They go through the phase's handle, which raises UsageError once its body has ended.

**Test.** `test_a_task_of_an_aborted_attempt_adds_nothing_to_the_next` in tests/python/test_python.py.

**Cost.** None. Such a task's writes to an array, and its `job.sum`, name no attempt, and can't be told from those of a new task on the same thread. They break the rule
that a body carries nothing from one attempt to the next, and docs/python.md now says how to keep it.

**Independent check.** The test fails without the fix. The writes gave a wrong answer under real kills, and a `ThreadPoolExecutor`'s are now refused too, as is its `job.sum`
([thread-of-an-aborted-attempt-writes-in-the-next](thread-of-an-aborted-attempt-writes-in-the-next.md)).
