# A blank line hid the names in a comment

**How it showed.** Below a title and an empty line, `# ra dec z` was missed, and the angles were searched as x and y. ECSV lost its units in the same way.

**Cause.** `read_head` stopped collecting comments at a blank line, while the reader of rows passed over it.

**Fix.** Comments are collected up to the first row, and blank lines don't end ECSV's list of columns. The names come from the last block of comments that ends in one word for each column. Using only the very last line would have lost names that stand above a blank line and a remark, which were read before.

**Test.** tests/cluster/test_ordinary_input.py: the two `test_blank_lines_do_not_hide` tests.

**Cost.** None.

**Found by** an independent check of the readers of files.
