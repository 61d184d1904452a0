# A recover in a child task failed the job in its first epoch

**Found by** an independent check of the programs' interfaces.

**How it showed.** The main task awaited another that called `recover`. After a kill before the first sync, every later
step was aborted. So it was with `asyncio.to_thread`. No release had this.

**Cause.** The main task counted as old work until its first sync had returned. And a pool's thread passed for the code
that had joined.

**Fix.** The task that `asyncio.run` is waiting for is spared, as is one that has tried a sync. Leaders outside tasks
are told apart by their threads.

**Test.** `recover_in_a_child_task` and `recover_on_a_thread_of_a_coroutine` in tests/python/half_done.py.

**Cost.** Only a private attribute of asyncio shows the main task. Without it the old refusal returns.

**What remains.** Before the first sync, a task between the main one and the one that recovers still counts as old. A
call of `recover` at its start spares it.
