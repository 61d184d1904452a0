# A header's box was taken in each axis's own unit

**How it showed.** With x in kpc, y in pc and `BOXSIZE = 1`, space was folded into 1 kpc by 1 pc, and 4 of 60 neighbours were wrong.

**Found by** the first run of the oracle in tests/python/test_one_answer.py.

**Cause.** A box without a unit was converted like each column.

**Fix.** It is refused if the table's axes differ in their unit.

**Test.** `test_a_box_without_a_unit_is_refused_for_axes_in_different_units` in tests/cluster/test_descriptions.py.

**Cost.** Such a table needs `--box` or `--open`.
