# Under a Runner, the retry's callbacks were refused

**Found by** an independent check of the clients.

**How it showed.** After a kill, a callback of the retry got `EpochAborted`, which asyncio only logged. The epoch committed without its write.

**Cause.** An `asyncio.Runner` keeps one context for all its runs, and that held the aborted attempt.

**Fix.** Only the contexts of pending work are marked: see [the rule](old-tasks-later-callback-writes-in-the-retry.md). A Runner's task has ended by then.

**Test.** `callbacks_of_a_retry_under_a_runner` and `such_callbacks_after_recover` in tests/python/half_done.py.

**Cost.** None.
