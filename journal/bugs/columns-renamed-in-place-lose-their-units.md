# Columns that were renamed in place lost their units

**Found by** an independent check of the clients.

**How it showed.** After `rows.dtype.names = "ra", "dec"`, radians were searched as degrees.

**Cause.** The header has units by name, and nothing noticed the new names.

**Fix.** The sample records the names, and the header follows them. Rows that are read get a dtype of their own, so that the stored array keeps its names.

**Test.** `test_rows_that_are_renamed_in_place_keep_their_units` in tests/python/test_containers.py.

**Cost.** A copy of the dtype for each read of records with a header.
