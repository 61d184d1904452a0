# An old thread wrote in the retry, through an event loop

**Found by** an independent check of the clients.

**How it showed.** After a worker was killed, a thread of the aborted attempt called `loop.call_soon_threadsafe`, and its addition counted twice.

**Cause.** An abort marked only the callbacks that were waiting. A later one runs on the body's thread, with an empty context.

**Fix.** After an abort, a loop marks what threads hand to it, unless their context is newer than the abort. A pool's thread may serve both attempts, so such a change is not dropped: it fails the phase or sync, unless it has a handle or has made that sync itself.

**Test.** `threads_that_write_through_an_event_loop` in tests/python/half_done.py.

**Cost.** Such a program stops after a loss, until it uses handles. A loop that is made after the abort, or runs on another thread, or takes no attributes, is not marked.
