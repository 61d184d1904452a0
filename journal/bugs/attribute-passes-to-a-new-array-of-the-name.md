# An attribute passed from a dropped array to a new one of its name

**Found by** reading the code.

**How it showed.** A phase set `x:unit`, dropped `x` and created another `x`, which then had that unit.

**Cause.** A commit applies all of its edits first, and then all of its attributes.

**Fix.** A drop also takes the array's attributes out of what the worker has set in this epoch. Those that it sets
afterwards stay.

**Test.** `attributes_of_a_dropped_array` in tests/python/half_done.py.

**Cost.** None.
