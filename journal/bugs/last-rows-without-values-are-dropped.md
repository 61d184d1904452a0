# A search lacked the rows of a CSV table's last missing values

**Found by** an independent check of the inputs.

**How it showed.** With `--skip-bad`, the output had no rows of NaN for lines such as `,,` at the table's very end.

**Cause.** Those were always left out, since a spreadsheet saves its empty rows in the same bytes.

**Fix.** With `--skip-bad` they are rows. Without it they would be refused as missing, so they are still left out, and `import` counts them.

**Test.** `test_a_search_that_skips_bad_rows_has_a_row_for_each_empty_one_at_the_end` in tests/python/test_text_tables.py.

**Cost.** With `--skip-bad`, a spreadsheet's empty rows get rows in the output, and its integers are read as float64, as beside any missing value.
