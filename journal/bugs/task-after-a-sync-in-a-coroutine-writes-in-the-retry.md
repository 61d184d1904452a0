# After a sync in a coroutine, an aborted epoch's tasks wrote in the retry

**Found by** an independent check of the programs' interfaces.

**How it showed.** Each step was a coroutine that ended with `job.sync()`. After a worker was killed, elements that had
to be 3 were 4, with exit code 0.

**Cause.** `sync` put the next attempt into its caller's context, which was a task's copy. Later tasks copied the main
context, and so held an attempt that had long been committed.

**Fix.** `OwnLoop` in _attempts.py lists the tasks of each event loop in which `sync` or `recover` was called. Those
that are new at an abort are old work, whatever their contexts say. From then on a task factory on that loop hands this
on to the tasks that they make. A task that calls `sync` or `recover` leads, and is never old.

**Test.** `coroutines_that_sync_or_recover` in tests/python/half_done.py. It makes each call inside and outside a task,
in all combinations.

**Cost.** A sync in a coroutine walks the loop's tasks.

**Rejected.** Changing the other contexts would be exact, but before Python 3.12 only the garbage collector can reach
them.

**What remains.** If one context syncs and another recovers, plain callbacks (`call_later`) of the aborted attempt are
not refused. And asyncio does not say who awaits a task. So a task that the aborted attempt has made counts as old even
if it only awaits the one that recovers, until it calls `recover` itself.
