# `ea.nbody` raised after the whole run if a column was in AB magnitudes or dex

**How it showed.** `UnitTypeError`, and the bodies were not returned. It had worked before [copied columns kept their types](kept-column-with-a-unit-is-made-a-float.md).

**Found by** an independent check of the fix.

**Cause.** That fix made each column a plain `Quantity`, which takes no logarithmic unit.

**Fix.** astropy chooses the class that suits the unit.

**Test.** `test_kept_columns_of_logarithms_come_back` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** The test fails at 46f49e04. ST and bolometric magnitudes, dex and decibels came back with their units, also as float32, as masked integers and in a column of two dimensions.
