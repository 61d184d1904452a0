# The first line of a CSV file was wrongly taken for a row, or for names

**How it showed.** pandas writes `0,1,2` above a plain array. That became a point, so every id was one too high. In a
file without names, a first row such as `1.5,NA,2.5` became the names, and was lost. Both exited with 0. And since a
line of tabs had become a row, a stray tab at the end of a TSV file had it refused.

**Cause.** A line of numbers was always a row, and text above numbers always a name.

**Fix.** The line `0,1,2,...` is left out if the next 100 rows have no integer, for then no writer of those rows would
have spelled it so. Beside a number, the usual words for a missing value are no names. A line of tabs is a row only if
it has all the tabs of one.

**Test.** `test_no_line_of_text_is_wrongly_taken_for_a_row_or_for_names` in tests/cluster/test_science.py.

**Cost.** A true first row of just `0,1,2` above rows without any integer must be spelled `0.0,1.0,2.0`. Above integers,
pandas' line is still a row.
