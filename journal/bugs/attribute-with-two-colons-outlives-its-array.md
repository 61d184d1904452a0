# An attribute whose key had a colon outlived its array

**How it showed.** When the array `x` was dropped, `x:a` went, but `x:a:b` stayed. A later array `x` then found it.

**Cause.** An array's name may have colons too. So a name was cut at its last colon, and `x:a:b` was taken for a key of an array `x:a`, whether or not there was one.

**Fix.** An attribute belongs to the existing array with the longest name that fits. A drop's record says that it follows this rule. Disks replay their logs when they are opened, so a drop that an older version saved must keep its meaning.

**Test.** `test_a_dropped_array_takes_the_attributes_that_no_longer_name_owns` in tests/python/test_setup.py.

**Cost.** An attribute `x:a:b` that was set for an array `x:a` that does not exist yet goes with `x`.

**Found by** an independent check.
