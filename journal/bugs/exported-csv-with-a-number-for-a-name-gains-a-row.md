# An exported CSV file gained a row on import, if a column's name was a number

**How it showed.** A table of two rows had the columns `name` and `2019`. `import` of its export stored three rows, and exited with 0.

**Cause.** The reader takes such a first line for a row, and the export did not mark it as names.

**Fix.** A first line that is quoted throughout, and has a number above bare numbers, holds names. R and pandas can write it so too. The export asks the reader's own rule
about its names, quotes them all if it must, and is refused if that does not help. A comment would have misled pandas.

**Test.** `test_names_that_look_like_values_are_read_back_from_csv_or_refused` and `test_quotes_mark_names_only_above_bare_numbers` in tests/cluster/test_science.py.

**Cost.** A table with such a name is refused as CSV if it has no rows, or no column of numbers whose name is text or a finite number.

**Found by** an independent check of [an earlier fix](first-line-of-a-csv-shifts-all-rows.md).

**Independent check.** The tests fail without the fix. What pandas writes with `QUOTE_ALL` and `QUOTE_NONNUMERIC` keeps its rows, with names and without. pandas and astropy read the quoted names.
