# Two kinds of missing value were used as coordinates

**How it showed.** The value beneath a mask was used if the mask was a column of an ECSV file. A blank field in a scaled column of
an ASCII FITS table was read as a stored 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A mask counted only if it had NumPy's type for booleans, and `True` and `False` are text. Blanks were looked for only
in unscaled columns.

**Fix.** A mask may hold booleans, numbers or words, also for the parts of a vector. Blanks are looked for in every column of an
ASCII table.

**Test.** `test_a_mask_in_words_is_a_mask` and `test_a_blank_field_of_a_scaled_column_is_no_coordinate` in
tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** Masked floats, integers, vectors and quantities in ECSV, FITS and HDF5 were refused, also after
an import and an export. But `--columns` dropped the mask, so that the values beneath it were used, and so did `nbody
--keep`. Both now take a column's mask with it, which adds that column to their result:
`test_a_column_that_is_chosen_keeps_its_mask`.
