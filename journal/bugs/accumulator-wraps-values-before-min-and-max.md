# An accumulator wrapped integers before `min` and `max`

**Found by** an independent check of the programs' interfaces.

**How it showed.** The maximum of 7 and -1 in an array of uint32 was 4294967295.

**Cause.** `add` cast the values to the array's type.

**Fix.** A value that can't win is clipped. One that would win and does not fit is refused, and nothing is added. The
other languages pass values of the array's own type.

**Test.** `extremes_beyond_the_type` in tests/python/half_done.py.

**Cost.** Two more passes over values of a wider type.
