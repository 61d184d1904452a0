# `fof` added up masses whose unit said that they were logarithms

**How it showed.** Two galaxies of 9 and 11 `dex(solMass)` made a group of 20 `dex(solMass)`, with its centre in the wrong place.

**Cause.** Nothing looked at the unit of the masses.

**Fix.** If `fof` finds such a column by itself, the masses count as unknown, and the groups' masses are NaN. `nbody` refuses the
column, and so does `--mass`. Logarithmic distances are refused too.

**Test.** `test_logarithms_are_no_masses` in tests/cluster/test_science.py.

**Cost.** None.
