# The tasks of an `asyncio.Runner` wrote in the retry

**Found by** an independent check of the programs' interfaces.

**How it showed.** After a kill, adding 1 to each of 30 rows gave a total of 59, with exit code 0.

**Cause.** A Runner gives its tasks a context that it copied once, before the phase. That context named no attempt that
was ever aborted.

**Fix.** This was the third bug of judging tasks by their contexts, so an abort now lists them. It finds the event loops
through the garbage collector, and takes every task of those that are idle. In a listed loop, a task's context no longer
counts.

**Test.** `tasks_in_a_context_that_is_kept` and `such_tasks_before_recover` in tests/python/half_done.py.

**Cost.** If asyncio is imported, an abort walks all objects once. A task that is older than the aborted attempt, such
as a queue's consumer, now needs handles afterwards too. It may well hold that attempt's items.

**What remains.** A plain generator and a C++ coroutine run only because the retry's own code resumes them, on its own
thread and in its own context. Neither language records which attempt made them, and one that was made before the phase
may rightly serve every attempt. They need handles.
