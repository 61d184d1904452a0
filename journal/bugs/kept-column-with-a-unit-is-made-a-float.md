# `ea.nbody` changed the columns that it only copies, if they had a unit

**How it showed.** An integer column in ns came back as floats, so 2^60 + 1 was changed. A text column with a unit raised `TypeError` after the whole run. And km/h came back with the Hubble parameter for its hour.

**Found by** an independent check of the clients.

**Cause.** Every column with a unit was made a `Quantity` of floats, and its unit was parsed anew from text.

**Fix.** Numbers keep their type, other columns only get the unit as a label, and a copied column gets the unit that it was given.

**Test.** `test_kept_columns_with_units_come_back_as_they_were` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. Big-endian integers, booleans, `mag` and an unknown unit came back as they were. But the fix [broke magnitudes and dex](kept-logarithms-raise-after-the-run.md).
