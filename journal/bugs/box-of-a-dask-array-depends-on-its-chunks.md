# Whole rows lost their box in some spellings

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** `rows[:, :3]`, `rows.compress` and `dask.array.from_array(stored, chunks=2)` were searched in open space.

**Cause.** Any slice of the second axis counted as a cut, and Dask joins such cuts.

**Fix.** A slice that keeps all columns keeps the header, as does `compress`. A Dask array that only wraps a stored one is replaced by that.

**Test.** `test_whole_rows_keep_their_box_however_they_are_spelled` in tests/python/test_containers.py.

**Cost.** None.

**What remains.** `np.ascontiguousarray` gives a plain array, as `np.asarray` does. A selection from a Dask array whose chunks cut the rows was [fixed later](selection-of-dask-loses-the-box.md).
