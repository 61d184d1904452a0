# A row of missing values passed for VizieR's rule

**How it showed.** The second row of a TSV file has `--`, for a missing value, in every column. `import` and `knn --skip-bad` exit with 0, without that row and without the good one above it, whose numbers become the units. Every id is then two too low, and "0 rows" are said to be left out.

**Cause.** Any second line of dashes was a rule, whatever stood above it.

**Fix.** A rule has a field of three dashes or more, and units are no numbers. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_a_row_without_values_keeps_its_number` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the readers of files.
