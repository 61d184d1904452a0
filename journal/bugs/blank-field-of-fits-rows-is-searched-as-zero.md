# A blank number in rows of an ASCII table of FITS counted as 0

**Found by** an independent check of the clients.

**How it showed.** Rows from `fits.getdata` were searched and stored with 0 for a blank field, although the file itself was refused.

**Cause.** `_fits.split` knew only `TNULL`.

**Fix.** A blank field in a column of numbers is masked too.

**Test.** `test_a_blank_number_of_an_ascii_table_may_be_missing_or_filled_with_0` in tests/python/test_assigned_containers.py.

**Cost.** One pass over the column's text.
