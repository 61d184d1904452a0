# The text `12` beside `1.5` came back from CSV as 12.0

**How it showed.** A column of text, such as versions or labels, had `12` and `1.5`. After an export to CSV and an import, the first was 12.0, with exit code 0. So it was beside an empty string, which became NaN. `-0` became 0.

**Cause.** The output [marks text that would be changed](text-of-digits-is-changed-by-csv.md), but judged each value by itself. The reader chooses one type for all of them.

**Fix.** The pass that measures the output also notes whether a column has integers, reals and empty strings. It is marked if the reader would make floats of an integer or an empty string.
Text that is all integers, or all reals, in their shortest spelling, still comes back as those numbers. An output that an older version had measured is finished as that version would.

**Test.** `test_text_of_plain_numbers_of_several_kinds_is_not_changed_by_csv` in tests/cluster/test_science.py.

**Cost.** More columns of text have quotes, or [the comment](comment-on-text-misleads-other-readers.md), and their output is measured twice.

**Found by** an independent check of the earlier fix.

**Independent check.** The test fails without the fix. In 24 random tables, some 500 columns mixed integers around 2^53 and 2^64, reals, signed zeros, infinities, `nan` and empty strings. Each came back as the same text, or as the numbers that it spells.
An export that the version before had begun was resumed: it gave the new bytes if it was killed at once, and that version's if it was killed while it wrote.
