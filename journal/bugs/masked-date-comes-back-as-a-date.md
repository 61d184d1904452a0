# A masked date came back from `nbody` without its mask

**How it showed.** If the bodies were a structured array, a masked date was whatever had lain under the mask.

**Cause.** [Such columns are added to the result](nbody-drops-columns-of-dates.md) as plain arrays.

**Fix.** The mask follows as the column `NAME.mask`, as it does for other columns that have no null value.

**Test.** `test_a_masked_date_comes_back_with_its_mask` in tests/python/test_notebook.py.

**Cost.** None.

**Found by** an independent check of that fix.

**Independent check.** The test fails without the fix. Masked dates, objects and complex numbers kept their masks, from a dictionary, a table and a structured array, and with `keep`.
But [a masked column of records then failed after the run](masked-column-of-records-fails-after-the-run.md).
