# A CSV row that began with `#N/A` was taken for a comment

**How it showed.** `knn` on a table from Excel took 3 of 5 rows, gave the later ones wrong ids, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Every line that began with `#` was skipped.

**Fix.** The errors of spreadsheets, as English versions write them, are missing values, and a line that begins with one
is a row. Other names that begin with `#` were [mended later](csv-row-of-a-name-with-a-hash-is-dropped.md).

**Test.** `test_a_row_that_begins_with_an_error_of_a_spreadsheet_is_no_comment` in tests/cluster/test_science.py.

**Cost.** A column of numbers and such errors is now float64 with NaN, and no longer text.

**Independent check.** In the first line, such a row still counted among the comments, and hid the names in the one
above it. Mended: `test_an_error_of_a_spreadsheet_in_the_first_row_gives_no_names`.
