# A `break` in one of several loops over a share let the phase commit

**How it showed.** A pool's task left its loop amid an item, and the pool's next task took the rest. The phase committed 11
of 12 items.

**Cause.** Such a loop passed for a finished batch.

**Fix.** A share feeds one loop, and any other that asks fails the phase ([one-loop.md](../one-loop.md)). Only the body's
thread may ask at all.

**Test.** `other_threads_take_from_a_share` in tests/python/half_done.py.

**Cost.** A pool's threads become `for_each`.
