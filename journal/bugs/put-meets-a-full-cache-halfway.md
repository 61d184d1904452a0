# A put that met a full cache halfway failed its phase

**How it showed.** In a cache of 32 blocks with four threads, a `put` of several blocks threw `CacheExhausted` after it had written some of them.
Its phase then failed as half-done, even if the program repeated the call. A `discard` that ended inside a block did the same.

**Cause.** A put takes its frames a few at a time, and other threads can pin the last free one in between.

**Fix.** A block that finds no frame once the call has begun goes straight into the `Outbox`, as a scatter's records do. That needs no frame.

**Not chosen.** Keeping a frame for the whole call. Every put would pay for it, and the other threads would meet a full cache sooner.

**Test.** `Errors.APutOrDiscardIsAllOrNothingWhileAnotherThreadFillsTheCache`. Without the fix it failed in round 17.

**Cost.** None on the usual path. An assignment in Python that takes several calls can still be refused between two of them, and then fails its phase.
