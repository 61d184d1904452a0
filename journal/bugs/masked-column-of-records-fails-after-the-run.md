# A masked column of records made Python's `nbody` fail after its run

**How it showed.** It raised `TypeError` when the run had ended, and the result was lost.

**Found by** an independent check of that fix.

**Cause.** [The fix for masked dates](masked-date-comes-back-as-a-date.md) asked `np.ma.is_masked`, which can't judge a mask that has fields.

**Fix.** It looks at the mask's bytes.

**Test.** `test_so_does_a_column_of_records` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** Nested, aligned, strided and two-dimensional records, records with objects or dates, a masked array with nothing masked, and astropy's `Masked` all came back from `nbody` with their masks. All but the last were tried both as an array and as a table, and their values compared.
