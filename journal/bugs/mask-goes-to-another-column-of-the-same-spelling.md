# A mask went to another column whose name had the same spelling in ASCII

**How it showed.** Of the columns `α` and `β`, the second was masked. `ea.nbody` returned the first with that mask, and the second with none.

**Found by** an independent check of the fix.

**Cause.** The names are spelled `__` and `___2`, but `β.mask` was spelled `__.mask`.

**Fix.** A mask is spelled as its column is, and then `.mask`.

**Test.** `test_a_mask_stays_with_its_column_when_names_are_spelled_in_ascii` in `tests/python/test_notebook.py`.

**Cost.** Such a mask has another name in an output or an import.

**Independent check.** The test fails at 46f49e04. Four Greek columns of booleans, integers and text kept their own masks, and so did one that was named in `keep`.
But such a column [could get another unit](respelled-column-gets-another-unit.md). And a column of booleans named `β.mask`, in a table that has `α` and no `β`, still passes for the mask of `α`.
