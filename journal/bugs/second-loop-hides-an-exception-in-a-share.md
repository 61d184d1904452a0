# A second loop over a share hid the first one's exception

**How it showed.** A function caught the exception that had ended its loop over `enumerate(share)`, and another loop took the
rest. The phase committed 11 of 12 items.

**Cause.** Python tells an iterator nothing of an exception, and behind a wrapper the first loop looked like a finished
batch.

**Fix.** A share feeds one loop, and any other that asks fails the phase ([one-loop.md](../one-loop.md)).

**Test.** `second_loops_over_a_share` and `loops_over_neighbours` in tests/python/half_done.py.
