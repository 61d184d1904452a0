# A first row such as `foo,NA` became the names

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** The table lacked its first row.

**Cause.** `NA` above numbers counts as a name, as it must in `region,NA,EU`.

**Fix.** If nothing else makes names of the line, both readings fit, and the file is refused. An output quotes such names.

**Test.** `test_a_first_row_with_only_text_and_gaps_is_not_taken_for_names` in tests/python/test_text_tables.py.

**Cost.** A table whose only column of numbers is named `NA` needs quotes.

**Undone,** with its tests. It refused `name,NA` above `Vega,2`, a column of sodium that 0.2.0 reads rightly. The two files have the same form, so no reading is right for both.

**Now** such a line is read as names, and `import` says that it may be a row, and how to mark either meaning. A search can't be misled, since all its columns of numbers would have to be called `NA` or the like. The test is `test_names_that_may_be_a_row_with_gaps_are_reported`.
