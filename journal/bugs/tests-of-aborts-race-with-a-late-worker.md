# Tests of aborts in a program's own loop failed if one worker was late

**Found by** a full run on a busy machine, and then by delaying one worker at each call.

**How it showed.** In `old_generators_after_recover` a worker got the other's `UsageError` at a read.
In `drivers_that_wait_in_any_way` a sync that should have been refused committed.

**Cause.** The tests were wrong. One worker alone can roll the epoch back, and the others then get its cause at their next call.
The first test expected that cause only at the sync. The second counted its faults on each worker, but a late worker's `recover`
passes over two aborts at once, so the counts differed.

**Fix.** The workers meet at a barrier of files: before the sync in the first test, and after `recover` in the second.
`tasks_that_await_a_recovery` and `a_driver_whose_refusal_nobody_sees` have the second shape, and got the barrier too. No assertion has changed.

**Test.** With either worker delayed, the first two failed, and now pass.

**Once more,** in `coroutines_that_sync_and_recover`. Two of its three workers are enough to disagree on an attribute, so the third got the `UsageError` at its write,
before its handler. The others were by then in the next step's sync, so the first guess was wrong: that the new `FailureLog` had given it one failure twice.
With the third worker delayed, 0.3.0 fails in the same way. The program now has the barrier, and demands that very error in place of any.
`a_worker_that_is_late_for_a_refused_sync` forces the other order, and checks that the error comes once.

**Cost.** None.
