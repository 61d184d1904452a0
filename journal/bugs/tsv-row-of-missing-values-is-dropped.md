# A TSV row whose fields were all missing was dropped

**How it showed.** pandas writes a line of one tab for an object without a position. That line was skipped, so every later result
belonged to the wrong row.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Lines::next` skipped a line of blanks, and counted the tab as one even where it is the separator.

**Fix.** A line that holds the separator is a row, unless the separator is a space.

**Test.** `test_a_line_of_tabs_is_a_row` in tests/cluster/test_formats.py.

**Cost.** A stray line with all the tabs of a row is now a bad row, and is named.

**Independent check.** A line of tabs above the names had become the first row, and the names the second. It is skipped
again: `test_a_line_of_tabs_above_the_names_is_no_row`. CRLF files, and a tab in a CSV file, are read rightly.
