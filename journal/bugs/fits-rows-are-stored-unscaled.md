# Rows of FITS were stored as the file has them

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** After `x[:] = fits.getdata(file)`, unsigned ids were off by 2^31, and every False was True.

**Cause.** `np.asarray` of a `FITS_rec` gives its raw bytes.

**Fix.** An assignment reads it by columns, as the science calls do (python/epocharray/_fits.py).

**Test.** `test_rows_of_fits_are_stored_with_their_scales_and_nulls` in tests/python/test_assigned_containers.py.

**Cost.** A column with a unit now raises `TypeError`, as in any other table.
