# `import` stored a line of names or units as a row

**How it showed.** A spreadsheet has a title above its names (`Bright stars,,`), or units below them (`,deg,deg`). `import` exits with 0 and says "stored 4 rows" of 3 stars. That line is now row 0, and the columns of numbers are text.
`knn` of the same file names the cause, but `import` gives no sign of it.

**Cause.** Only the searches looked at what had made text of a column.

**Fix.** The reader refuses first rows without a number that alone spoil two columns or more. `import` names the line of every other field that makes text of a column with numbers. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_a_doubtful_file_is_refused_with_the_cause` in tests/python/test_text_tables.py.

**Cost.** A true first row of that form needs a comment, which the refusal gives.

**Found by** an independent check of the readers of files.
