# A list of masked dates or records came back from Python's `nbody` without its mask

**How it showed.** The hidden values came back as real ones. An item `np.ma.masked` also turned a list of dates into objects, and a list of integers into floats, which rounded large ids.

**Cause.** A column that fits in no file is [kept apart](masked-date-comes-back-as-a-date.md), and `np.asarray` was called on the list, which drops its items' masks. `np.ma.masked` is a float.

**Fix.** Such a list is kept as the masked array that its items make. `np.ma.masked` takes the type, shape and unit of the other items.

**Test.** `test_so_does_a_list_of_such_items` and `test_a_masked_item_does_not_round_a_list_of_integers` in tests/python/test_notebook.py.

**Cost.** A list of integers with `np.ma.masked` now comes back as a masked array of integers does, and not as floats with NaN.

**Found by** an independent check.

**Independent check.** The tests fail without the fix. Of 28 kinds of list that were converted by both versions, such as booleans, text, objects, Quantities, complex numbers and whole rows with `np.ma.masked`, none lost a mask or was newly refused.
A row that is itself a list of nothing but `np.ma.masked` still makes a column of integers floats, as before.
