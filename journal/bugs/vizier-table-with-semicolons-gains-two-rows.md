# A VizieR table with semicolons gained two rows

**How it showed.** VizieR also offers its `.tsv` tables with semicolons, with the same line of units and line of dashes. `import` exits with 0, but stores those two lines as rows, and every column as text. `knn` is refused, with advice on how to write numbers.

**Cause.** The rule was looked for by a splitter of its own, which knew only tabs.

**Fix.** It is looked for among the fields of the chosen reading. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_an_ordinary_file_has_the_rows_of_a_clean_one` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the readers of files.
