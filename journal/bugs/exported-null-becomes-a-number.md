# A missing integer became a number in a CSV or .npy output

**How it showed.** A FITS table had a masked integer coordinate. `knn` refused that row, but took 999999 for it in the table's export, and exited with 0.
`export` had said that the null value was not recorded. `nbody` says nothing of the columns that it keeps.

**Cause.** Those formats record a null value only in a comment, which was written only for a header or an angle.

**Fix.** A CSV file without the comment has an empty field there, which pandas and astropy take for missing too. A .npy file gets the comment, which NumPy skips.

**Test.** `test_a_null_integer_is_still_missing_in_an_export` in tests/cluster/test_science.py.

**Cost.** Such a CSV column is read back as float64, or as text if that would lose digits. A reader of .npy other than NumPy may not expect the comment.

**Found by** the developers, by reading.

**Independent check.** The test fails without the fix. pandas and astropy take the empty field for missing, and pandas does so in a file of one column too. It then reads the column as float64, which rounds ids above 2^53.
