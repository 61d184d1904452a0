# The rows' numbers became a coordinate

**How it showed.** R's `write.table(col.names = FALSE)` and pandas' `to_csv(header=False)` put each row's number before it. `knn` took that, x and y for x, y and z.

**Cause.** Any two or three unnamed columns were a position.

**Fix.** Such a table gets the mark `has_unread_names`, which an import keeps, if its first column alone is quoted. So does one whose first column has distinct whole numbers, however they are written, if those count up from 0 or 1 over three rows or more, ascend over more than ten, or stand beside fractions. In up to ten rows, fractions must be the rule: a table that was typed by hand has one here and there. A search then asks for `--position`.

Rows that differ only in their first column are points on a line, such as a lattice's edge. Read with an index, they would all be one point.

**Test.** `test_the_numbers_of_rows_are_no_coordinate` and `test_plain_points_need_no_names` in tests/python/test_text_tables.py.

**Cost.** Unnamed points whose x is another whole number in each row need `--position col1,col2,col3`.
