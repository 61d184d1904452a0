# A test of small reads failed when a replica stalled for 50 ms

**How it showed.** `Driven.ABlockThatIsReadOnceInEachEpochIsCachedUnlessItChanges` failed once, under AddressSanitizer on a crowded machine: one whole block
was fetched where it expected none. With workers paused for 0.2 s at random, it failed in 4 runs of 4.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The test was wrong, since it judged speed. A reader whose part is slow to come rightly fetches the whole block, which can turn to the other replica.

**Fix.** The new counter `slow_parts` says when that happens. The test allows one whole block for each slow reply, and so still none in a run without a stall.

**Test.** That one. With the same pauses it passed in 4 runs of 4.

**Cost.** None.

**Independent check.** The test was wrong, and without a slow reply the new one asks exactly what the old one did. It passed in 4 runs of 4 with the pauses. By itself it would not notice a reader that took
every part for slow. By their code, the limits on bytes and on whole blocks in the same file would.
