# An abort freed the checkouts of a C program's running threads

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A body handed blocks to threads, and returned at once when another worker was killed. The job exited with 0, but 1 to 3 of 240
saved blocks held the bytes of other blocks.

**Cause.** The fix of c-body-that-returns-at-once-fails-the-retry cancelled every checkout of the process. The retry got their frames, and the old
threads went on writing there.

**Fix.** In src/api/c_checkouts.cc, a write checkout of C or Fortran has memory of its own, which lives until the program ends the checkout. A failed body
still cancels all writes. It ends only the reads of its own thread, and of threads that have exited. The retry's sync waits for the others, as in C++.

Cancelling only the body thread's checkouts would not do. A body may open a write and hand it to a thread, and a thread may exit at a failed call with its checkouts open.

**Tests.** `CAttempts.AThreadKeepsItsCheckoutsThroughAnAbort` and `TheBodysWriteStaysValidMemory` in tests/cluster/programs/c_calls.cc.
`AThreadThatHasEndedLeavesNoCheckoutBehind` guards what worked before.

**Cost.** A write checkout from C takes an allocation and two copies, of at most a block. One that a failed body never ends leaks that memory. A thread that
lives on must now end its reads.

**What remains.** A read that the body's thread opens, and hands to another thread, ends with the body. The header says so. That thread can save nothing.
