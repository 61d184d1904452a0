# Missing values of pandas and of Arrow's tables were stored as values

**Found by** an independent check of the clients.

**How it showed.** A null in an Arrow table, or a missing category, became -9223372036854775808 in an array of integers. Missing text was stored as `nan` or `<NA>`, and a missing `Int64` made an accumulator's sum NaN.

**Cause.** `with_masks` knew only Arrow's single columns.

**Fix.** It also masks the nulls of Arrow's tables and batches, and what pandas misses in any type but NumPy's own numbers and times.

**Test.** `test_what_pandas_misses_is_masked` and `test_a_table_with_a_missing_integer_is_refused` in tests/python/test_assigned_containers.py.

**Cost.** One more pass over such a column.
