# A remark below commented names became the names

**Found by** an independent check of the inputs.

**How it showed.** Below `# ra dec z`, the line `# made by hand` named the three columns.

**Cause.** The last line with a word for each column was taken, as `numpy.savetxt` writes it below a title.

**Fix.** If only an earlier line has the names of coordinates, it wins over a line with words such as `by` or `the`. Beside other words the file is refused, with the advice to take the `#` away from the names.

**Test.** `test_a_remark_below_commented_names_does_not_take_their_place` in tests/python/test_text_tables.py.

**Cost.** A title such as `Gaia RA Dec` above three other names is refused.

**What remains.** Where neither line names coordinates, nothing tells them apart. A search then asks for the columns, and lists their names.
