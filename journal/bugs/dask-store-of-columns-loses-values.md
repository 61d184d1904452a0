# Dask's store of columns lost values

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** The manual's `dask.array.store(values, phase.on(x), lock=False)`, with values that were cut into columns, saved about 6% of them as zeros, or failed with "are in a write checkout of this worker".

**Cause.** To assign a part of a row, a thread reads whole rows, changes them, and puts them back. Another thread's columns got their old values.

**Fix.** Those three steps hold a lock on that span of the array's rows (python/epocharray/_places.py), which all handles share. The end of a `write` view takes it too.
One lock for each array would make threads with different rows wait for each other's fetches.

**Test.** `threads_that_write_columns` in tests/python/half_done.py, for columns, and for fields in chunks.

**Cost.** A few microseconds for such an assignment and for a `write` view. Threads whose lists of rows interleave now take turns.
