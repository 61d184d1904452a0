# Two copied columns whose units are written alike came back in one unit

**How it showed.** `ea.nbody` was given a length and a time in two units of the user's, both named `code`. Both columns came back as times. Two units whose scales agree to six digits were mixed up too.

**Cause.** [The fix before](respelled-column-gets-another-unit.md) looked a unit up by its text alone.

**Fix.** Among the units with that text, a column takes the one that was given under its name.

**Test.** `test_two_units_that_are_written_alike_stay_with_their_columns` in `tests/python/test_notebook.py`.

**Cost.** None. A column whose name was spelled anew still takes the first unit with its text.

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. Such columns kept their units also under names with capitals, spaces and slashes, and so did magnitudes, percentages and km/h.
