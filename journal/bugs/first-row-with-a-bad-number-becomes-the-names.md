# A first row with a bad number, or a title, became the names

**Found by** saving small tables again in about 200 ways, as people and spreadsheets do.

**How it showed.** In a file without names, the row `1.5,?,3` became the names, so every id was one too low. So did a row with the minus sign U+2212, or with Fortran's `1.0D+03`. The title `Report,,` named the first column.

**Cause.** Text above a column of numbers was proof of names.

**Fix.** A first line with more fields that begin as numbers than names is refused, and so is one with only a first field. A word such as `2MASS_J` above numbers counts as a name. U+2212 is read as a minus. An output quotes such names.

**Test.** `test_a_doubtful_file_is_refused_with_the_cause` and `test_names_that_are_mostly_numbers_are_read_in_quotes` in tests/python/test_text_tables.py.

**Cost.** Names such as `id,3.6,4.5` need quotes, also in an output of an older version.
