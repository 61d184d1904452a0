# A CSV output with a newline in a string was not read back

**How it showed.** `export` wrote such a string in quotes, and exited with 0. `import` refused that file: a line "has a quote that does not close its field".

**Cause.** Workers cut a CSV file at any newline, and so can't know whether that lies within quotes.

**Fix.** The output is refused while it is measured, before any of it is written. The message names the row, the column and the formats that hold it. `import` still refuses such a file of another program.

**Test.** `test_a_string_with_a_newline_is_refused_as_csv` in tests/cluster/test_science.py.

**Cost.** Such a table can no longer be written as CSV for programs that could read it. A job that keeps such a column learns that only when it writes its output.

**Found by** an independent check of the formats.
