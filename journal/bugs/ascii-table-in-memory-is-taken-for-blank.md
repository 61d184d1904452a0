# Numbers of an ASCII table in memory counted as missing

**Found by** an independent check of recent fixes to the clients.

**How it showed.** Rows from `TableHDU.from_columns` were stored as NaN, and so was a blank field that had been filled in.

**Cause.** The search for blanks read the table's text, which astropy updates only when it writes.

**Fix.** A table that has no text yet has no blanks. In another, a blank counts only while it has the value that astropy reads it as.

**Test.** `test_numbers_that_are_set_in_an_ascii_table_are_not_missing` in tests/python/test_assigned_containers.py.

**What can't be fixed.** To fill a blank with the 0 that astropy has read there changes nothing in memory. It stays missing until the table is written.
