# A CSV file's only column loses its name if that is `sep=;`

**Found by** an independent check, and kept as a known bug.

**How it showed.** `export` writes such a file, and `import` reads its numbers into a column `col1`.

**Cause.** `separator_in_hint` (dataflow/formats/csv_head.cc) takes that first line for a spreadsheet's hint, even in quotes.

**Fix.** The writer puts an empty line above such a name, since only a first line is a hint. The reader is as it was, so files with a quoted hint are still read.

**Test.** `test_a_name_like_a_separators_hint_is_read_back` in tests/python/test_text_tables.py.

**Cost.** One empty line in such a file.
