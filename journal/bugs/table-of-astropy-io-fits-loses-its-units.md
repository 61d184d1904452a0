# The table that astropy.io.fits gives lost its TUNIT and TNULL

**How it showed.** `ea.knn(fits.getdata("stars.fits"))` took radians for degrees, and a missing value for a number.

**Found by** an independent check of the clients.

**Cause.** It was read as a plain structured array, whose columns know neither.

**Fix.** Both are taken from the table's `columns`, for binary and ASCII tables.

**Test.** `test_a_table_of_astropy_io_fits_keeps_its_units_and_nulls` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. A reversed table, one that was never written, and ones with text, booleans, lists of varying length and the unit `DEG` were read rightly. A column that is taken out, as in `weight=table["w"]`, is a plain array and knows no TNULL: give its name.
