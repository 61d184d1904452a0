# A driver that waited through `as_completed` was taken for old work

**Found by** an independent check of the clients.

**How it showed.** After a kill, every step that the driver made got `EpochAborted`, until the job failed. No release had this.

**Cause.** Drivers were found by following who awaits whom, and that search did not know the queue of `as_completed`. Nor could it know a driver that polls.

**Fix.** A driver is known by what it makes. Each sync marks the loop's tasks, their later tasks inherit the mark, and one that syncs or recovers clears its maker.
A driver that has not shown itself is refused once, and the `recover` that follows clears it. If nobody saw that refusal, its `sync` raises `EpochAborted`, so no write is lost.

**Test.** `drivers_that_wait_in_any_way` and `a_driver_whose_refusal_nobody_sees` in tests/python/half_done.py.

**Cost.** One more rollback for each worker at most, if the abort comes before the driver's first sync. A task that only awaits the one that recovers,
without having made it, is now old until it calls `recover` itself.
