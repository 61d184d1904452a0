# A CSV output with a newline in a string was not read back

**How it showed.** `export` wrote such a string in quotes, which is valid CSV. `import` refused that file: a line "has a quote that does not close its field".

**Cause.** Workers cut a CSV file at any newline, and so could not know whether that lay within quotes.

**Fix.** An output marks such a column, [as it does text of digits](comment-on-text-misleads-other-readers.md). If the scan of a file with any such mark meets a field that is not closed, a pass counts each chunk's quotes.
The cuts then move to the ends of rows, and the file is scanned again. The count is only a hint: a stray quote misleads it, but a field that is cut in two is still refused.

A file without a mark is refused as before. In it, two stray quotes, as in `"Vega` and `12"`, would swallow the rows between them in silence.
A refusal at the export was tried first, and undone: it left a finished `nbody` without its output.

**Test.** `test_a_string_with_a_newline_comes_back_from_csv` and the test after it in tests/cluster/test_science.py.

**Cost.** All values of such a column are quoted. Where quotes can't mark it, as in a table of one column, the output begins with a comment, and pandas needs `comment="#"`. Reading such a file takes two more passes.
An older version's output needs that comment added.

**Found by** an independent check of the readers of files.

**Independent check.** The first test fails without the fix. Random strings of newlines, carriage returns, quotes, commas, byte order marks and lines that look like the output's own comment came back unchanged, from tables of 1 to 20,000 rows, plain and gzipped, and under names with a space.
