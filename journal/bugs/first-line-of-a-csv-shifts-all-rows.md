# The first line of a CSV file was wrongly taken for a row, or for names

**How it showed.** pandas writes `0,1,2` above a plain array. That became a point, so every id was one too high. In a
file without names, a first row such as `1.5,NA,2.5` became the names, and was lost. Both exited with 0. And since a
line of tabs had become a row, a stray tab at the end of a TSV file had it refused.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A line of numbers was always a row, and text above numbers always a name.

**Fix.** A first line `0,1,2,...` is refused unless a comment above it names the columns, since it may as well be a row.
Beside a number, the usual words for a missing value are no names. A line of tabs is a row only if
it has all the tabs of one.

**Test.** `test_no_line_of_text_is_wrongly_taken_for_a_row_or_for_names` and
`test_a_line_that_may_or_may_not_be_a_row_is_refused` in tests/cluster/test_science.py.

**Cost.** Such a file needs a line of names, also if that line is a true row.

**Independent check.** Tried with files from pandas 1.5. The first fix left the line out above floats. That silently
dropped a true first row, which had been read rightly before. It also missed pandas' line above integers and above two
columns. All of these are now refused. pandas' files without that line, and its TSV with a row of NaN, keep all rows.

A second check found that files of one or two columns that begin with `0` or `0,1` are refused too, which ac2ff59 read. The message gives the remedy. `0,0,0` is read. Our exports were read back,
unless [their names were numbers](exported-csv-with-a-number-for-a-name-gains-a-row.md).
