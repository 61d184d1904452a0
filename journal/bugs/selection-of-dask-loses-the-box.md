# Rows that Dask selected lost their box

**Found by** an independent check of the inputs.

**How it showed.** With `chunks=(4, 2)` on a stored N x 3 array, `lazy[:3]` was searched in open space.

**Cause.** A part of a row had no header, and Dask joins such parts.

**Fix.** A range of columns carries the header sealed, with that range. `np.concatenate` unseals it if its parts are all the columns, in order and unchanged. That replaces the look into Dask's graph, which helped only the whole array.

**Test.** `test_rows_that_dask_selects_keep_their_box` in tests/python/test_containers.py.

**Cost.** `rows[:, :2]` of rows with a header is now of their subclass of `ndarray`. A search still sees no header in it.
