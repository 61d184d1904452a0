# The mask of a column `z` was applied to the column `Z`

**How it showed.** A table had X, Y, Z and a redshift z that was masked in 25 of 50 rows. `knn --skip-bad` left out
those sound rows, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The mask's name was matched in any case.

**Fix.** A mask is not taken if its name is exactly that of another column's mask.

**Test.** `test_the_mask_of_a_redshift_is_not_that_of_a_coordinate` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The test fails without the fix. If both `Z` and `z` are masked, each gets its own mask.
