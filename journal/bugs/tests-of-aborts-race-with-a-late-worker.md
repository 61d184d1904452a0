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

**Cost.** None.
