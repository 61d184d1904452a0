# A generator of an aborted attempt wrote in the retry

**Found by** an independent check of the clients.

**How it showed.** The retry resumed a generator that the aborted attempt had made, and its addition counted twice.

**Cause.** A generator has no context, so it counted as work of whoever resumed it.

**Fix.** An abort lists the unfinished generators. If one of them makes a change within a later body, without a handle, the phase fails and says so.

**Test.** `old_generators` in tests/python/half_done.py.

**Cost.** One pass over Python's objects at an abort, and a look at the stack in later writes. A generator from before the phase needs a handle too, since nothing shows when it was made.

**Tried first.** Raising `EpochAborted`, as for a task, gave the right count. But it also ends a generator from before the phase, and the next retry would then commit without its writes.

**C++.** A library can't see a coroutine's frame, so nothing but handles can guard those.
