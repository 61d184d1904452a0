# Lists of ids between tabs or blanks are imported as decimal numbers

**How it showed.** A TSV or text table of integers has a column of short lists, such as a merger's progenitors: `3,4`,
`5,10`, `7`, `5,1`. `import` stores 3.4, 5.1, 7.0 and 5.1, and says nothing. `5,10` and `5,1` can no
longer be told apart. A comma is the usual separator of a list within a field of TSV.

**Cause.** The new reader of heads took decimal commas between tabs and blanks too.

**Fix.** That guess is deleted. Such a column is text, and `import` and the searches name its line.

**Test.** `test_each_field_keeps_its_value` in tests/python/test_text_tables.py.

**Cost.** None against 0.2.0.

**Found by** an independent check of the fixes.
