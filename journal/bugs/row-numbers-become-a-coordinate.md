# The rows' numbers became a coordinate

**How it showed.** R's `write.table(col.names = FALSE)` and pandas' `to_csv(header=False)` put each row's number before it. `knn` took that, x and y for x, y and z.

**Cause.** Any two or three unnamed columns were a position.

**Fix.** Such a table gets the mark `has_unread_names`, which an import keeps, if its first column alone is quoted, counts up from 0 or 1 over three rows or more, or has distinct whole numbers beside fractions in more than ten. A search then asks for `--position`.

**Test.** `test_the_numbers_of_rows_are_no_coordinate` in tests/python/test_text_tables.py.

**Cost.** Unnamed points whose x is another whole number in each row need `--position col1,col2,col3`.
