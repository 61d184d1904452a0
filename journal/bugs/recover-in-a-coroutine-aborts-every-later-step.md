# After a recover in a coroutine, every later step was aborted

**Found by** an independent check of the programs' interfaces.

**How it showed.** Each step ran in `asyncio.run`, and recovered there. After one kill every step got `EpochAborted`,
until the job failed. No release had this: it came with the first fix for old coroutines.

**Cause.** `recover` marked the attempt in the main context as aborted, but could replace it only in its own task's
context.

**Fix.** An attempt is marked only if no other leader still holds it. Otherwise its tasks are found by listing them: see
[the other bug of this cause](task-after-a-sync-in-a-coroutine-writes-in-the-retry.md).

**Test.** `coroutines_that_drive_steps` and `coroutines_that_sync_or_recover` in tests/python/half_done.py.

**Cost.** None.
