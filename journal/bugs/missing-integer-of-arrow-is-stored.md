# A missing integer of Arrow was stored as the least int64

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** `x[:] = pyarrow.array([2, None])` succeeded.

**Cause.** NumPy made NaN of the null, and cast that.

**Fix.** Nulls of Arrow count as a mask.

**Test.** `test_a_missing_integer_of_arrow_is_refused` in tests/python/test_assigned_containers.py.

**Cost.** None.
