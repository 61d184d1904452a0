# After a pause, a worker spun for good in `Job::scratch`, and `nbody` never ended

**How it showed.** In 7 of about 135 runs with kills and pauses, the epoch stood still with no message. The worker that had been paused burnt a core in an item of `Job::for_each`.

**Found by** an independent check of the clients.

**Cause.** `scratch` hides an abort that comes between phases, by recovering and trying again. It asked only afterwards whether the program was between phases. The others had finished the loop, so the saver had left its last phase, and the item's thread then retried against a gate that throws until that item ends.

**Fix.** A call that begins in a phase or in a long loop never recovers by itself.

**Test.** `test_an_item_that_takes_scratch_ends_once_others_have_finished_its_loop` in `tests/cluster/test_long_loops.py`.

**Cost.** None.

**Independent check.** 67 runs of `nbody` with about 370 pauses beyond the failure timeout all ended with exit code 0. That is weak evidence, since pauses alone had not shown the bug. No other caller retries on an item's thread, except
for reads, which wait at the gate. Some answers differed from that of a run without faults. Where that was measured, it was 1e-6 of the largest acceleration, exactly as in runs on two workers. The test was not run without the fix.
