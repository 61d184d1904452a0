# A row of FITS could no longer be assigned to a row of numbers

**Found by** an independent check of an earlier fix.

**How it showed.** `x[0] = fits.getdata(path)[1]` raised "Datatype coercion is not allowed".

**Cause.** To apply scales and nulls, such a row had become astropy's `Row`, which NumPy takes only as a record.

**Fix.** For an array without fields, a `Row` becomes a list.

**Test.** `test_rows_of_fits_fill_rows_of_numbers` in tests/python/test_assigned_containers.py.

**Cost.** None.
