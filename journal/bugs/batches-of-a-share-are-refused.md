# Batches of a share were refused, and a second loop hid an exception

**Found by** an independent check of recent fixes to the clients.

**How it showed.** A phase failed that took all items by `islice` inside a loop, by `zip`, or from several tasks. Another committed without an item, after an exception had ended one loop and a second had gone on.

**Cause.** Only the latest iterator of each thread or task counted, and it had to meet the end itself.

**Fix.** A plain `for item in share` must meet its end, or be left by a `break` after which its thread goes on. Its iterator is dropped at once, and the frame's instruction then tells a `break` from an exception. Any other iterator fails the phase if an exception has ended the function that got its items, or if a `for` has left it and its thread has not gone on.

**Test.** `batches_of_a_share` and `exception_before_a_second_loop` in tests/python/half_done.py.

**What remains.** A wrapper such as `enumerate` or `map` drops its iterator at any time, so that tells nothing. If the function catches its own exception, it looks like one that took a batch. See tests/known_bugs/second-loop-hides-an-exception-in-a-share. That includes `list(map(f, share))` inside a `try` on one of several threads, which was refused as long as batches were.
