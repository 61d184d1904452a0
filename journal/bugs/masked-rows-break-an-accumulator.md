# Masks within rows broke an accumulator, and a Dask array's were lost

**Found by** an independent check of the programs' interfaces.

**How it showed.** `add` raised `IndexError` for masked values and an array of N x 3 without chunks. A masked Dask array
was stored with the values under its mask.

**Cause.** The first fix for masks left elements out, though such an array has one index for each row. And only
`np.asarray` computed a Dask array.

**Fix.** A masked element becomes the operator's neutral value. A Dask array is computed before its mask is looked for.

**Test.** `test_masks_within_rows_and_in_dask_arrays` in tests/python/test_libraries.py.

**Cost.** None.
