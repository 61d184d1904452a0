# A masked column of records made Python's `nbody` fail after its run

**How it showed.** It raised `TypeError` when the run had ended, and the result was lost.

**Found by** an independent check of that fix.

**Cause.** [The fix for masked dates](masked-date-comes-back-as-a-date.md) asked `np.ma.is_masked`, which can't judge a mask that has fields.

**Fix.** It looks at the mask's bytes.

**Test.** `test_so_does_a_column_of_records` in `tests/python/test_notebook.py`.

**Cost.** None.
