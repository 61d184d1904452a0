# A CSV row that began with `#N/A` was taken for a comment

**How it showed.** `knn` on a table from Excel took 3 of 5 rows, gave the later ones wrong ids, and exited with 0.

**Cause.** Every line that began with `#` was skipped.

**Fix.** The errors of spreadsheets, as English versions write them, are missing values, and a line that begins with one
is a row. An unquoted name that begins with `#` in the first column still can't be told from a row that was commented
out.

**Test.** `test_a_row_that_begins_with_an_error_of_a_spreadsheet_is_no_comment` in tests/cluster/test_science.py.

**Cost.** A column of numbers and such errors is now float64 with NaN, and no longer text.
