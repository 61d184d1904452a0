# An exception in a batch of a share's items let the phase commit

**How it showed.** A program took `list(islice(share, 4))` again and again, and caught an exception in the last batch. It
counted 8 of 10 items. `zip(share, share)` dropped an odd item with no exception at all.

**Cause.** A batch's items counted as finished once it had met the share's end.

**Fix.** A share feeds one loop, and any other that asks fails the phase ([one-loop.md](../one-loop.md)). Each `islice`, and
each argument of `zip`, is a loop of its own.

**Test.** `batches_of_a_share` in tests/python/half_done.py.

**Cost.** Programs that took batches need larger items.
