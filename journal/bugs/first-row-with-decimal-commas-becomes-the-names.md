# A first row with decimal commas became the names

**How it showed.** A spreadsheet saves numbers with semicolons and decimal commas, and no line of names: `1,5;2,25;3,5`, `4;5,5;6,75`, `7,25;8,5;9,5`. `import` exits with 0, and stores two rows, in columns named `1,5`, `2,25` and `3,5`. The first row is lost, and every row's number is one too low.
It does the same below the comment `# x;y;z`. It takes one whole number in the first 100 lines; without one, the file is rightly refused as ambiguous.

**Cause.** Names were judged before the decimal mark was.

**Fix.** `Top` says once what a number is in each reading, for all guesses. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_an_ordinary_file_has_the_rows_of_a_clean_one` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the readers of files.
