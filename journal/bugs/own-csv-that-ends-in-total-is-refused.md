# An exported CSV file that ended in `total` was refused

**Found by** an independent check of recent fixes to the clients.

**How it showed.** `import` refused what `export` had written.

**Cause.** The reader spares a column that is marked as text, but the writer did not mark it.

**Fix.** The writer marks a column that has such a label.

**Test.** `test_an_output_whose_last_row_is_named_total_is_read_back` in tests/python/test_text_tables.py.

**Cost.** The column's values are quoted.
