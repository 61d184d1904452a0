# An old coroutine wrote in the retry

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A body ran tasks on an event loop that outlived it, and another worker was killed. The old tasks ran beside the retry's, and elements that had to be 1 were 2.

**Cause.** `Attempts` takes whatever runs on the body's thread for work of the running attempt.

**Fix.** Python keeps the attempt in a `ContextVar` (python/epocharray/_attempts.py), which a task copies when it is made. A change without a handle, or the taking of a handle,
raises `EpochAborted` if that attempt was aborted. That holds in items of `for_each`, and between `sync` and `recover`, too. A task of a committed attempt works as before.

**Tests.** `old_coroutines` and `old_coroutines_before_recover` in tests/python/half_done.py.

**Cost.** One look-up for each change. A task that an aborted attempt has made needs handles to serve the retry.

**What remains.** A plain generator and a C++ coroutine carry no context. Nor does an item in the queue of a task that is older than the attempt. Those need handles, as the manual says.
