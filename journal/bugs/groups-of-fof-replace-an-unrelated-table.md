# The groups of `fof` replaced an unrelated table

**How it showed.** By reading. `fof` into the array `NAME` replaced any array `NAME.groups`. Into an existing `h.csv`, it replaced any `h.groups.csv`.

**Cause.** The guard passed over arrays, and took the output's presence for proof that the other file was its companion.

**Fix.** What is replaced must have the column `members`.

**Test.** `test_the_groups_of_fof_replace_only_earlier_groups` in tests/python/test_spared_arrays.py.

**Cost.** None. A table of the user's that has both this name and this column is still replaced.

**Found by** the work on the guard of files.
