# A read that a C body had handed to a thread ended with the body

**How it showed.** The body was aborted, the retry read other blocks, and the thread then found their records in its
checkout.

**Cause.** C has no unwinding, so the library ended the reads that a failed body had opened. It could not see that one was
handed on.

**Fix.** A read ends only when it is released. While one that was open at a body's failure is still open, syncs let reads go
on, as the saves of a long loop do. So a body that returns without releasing it stops no sync. To do so after every abort
would have changed the syncs of all programs, and hidden their mistakes.

**Test.** `TheBodysReadKeepsItsBytesUntilItIsReleased` in tests/cluster/programs/c_calls.cc.

**Cost.** Each read that a failed body never releases keeps one block of the cache.
