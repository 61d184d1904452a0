# A copied column with a Greek name came back in another unit

**How it showed.** `ea.nbody` returned a column `σ` in km/h with the Hubble parameter for its hour. Beside a column `__` in kg, it came back in kg.

**Found by** an independent check of the fix.

**Cause.** [A copied column gets the unit that it was given](kept-column-with-a-unit-is-made-a-float.md). That was looked up by the column's name, which the output spells in ASCII.

**Fix.** It is looked up by the unit's text.

**Test.** `test_a_unit_stays_with_its_column_when_names_are_spelled_in_ascii` in `tests/python/test_notebook.py`.

**Cost.** None. A column that is itself named `__` still comes back without its unit if such a column stands before it.

**Independent check.** Of 25 columns with all kinds of unit, 22 came back with theirs. A dimensionless one comes back without a unit, as before. Two got [another column's unit](units-that-are-written-alike-are-mixed-up.md), which was fixed.
