# asyncio's old callbacks and older tasks wrote in the retry

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** One task synced and another recovered. A callback from before the abort then wrote, and so did any task that was older than the last sync. A task that merely awaited the recovery could be refused for good.

**Cause.** The attempt in a callback's context had to stay valid for the task that had synced. And all tasks that existed at a sync were spared, since any might be awaiting it.

**Fix.** An abort marks the context of each waiting callback. Only the main task, those that sync or recover, and those that await these are spared.

**Test.** `old_callbacks_and_old_consumers` and `tasks_that_await_a_recovery` in tests/python/half_done.py.

**Cost.** A task that waits for the recovery through a queue or an event needs a handle, or must call `recover` itself. Finding who awaits whom uses private attributes of asyncio.
