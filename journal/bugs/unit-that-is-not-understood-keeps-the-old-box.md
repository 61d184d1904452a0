# Positions that were converted, and given a unit that is not understood, kept the header's box

**How it showed.** A result in kpc was converted to Mpc, and its unit was spelled `megaparsec`. `pairs` took the header's box of 1,000 for one in Mpc, and exited with 0. So it did if the header's unit was the one that was not understood.

**Cause.** Two units that could not be compared were taken to be the same.

**Fix.** They now count as the same only if their texts show it: they are equal, as in an untouched result, or are loose spellings of one unit, such as `kpccm/h` and `kpc/h (comoving)`, or the column's names the code's own units, as `code_length` does.
Otherwise whatever needs the header's box, softening, time or H0 is refused. `--units` says what the column is in, and the header is converted to that. A result whose unit was not understood, and [has been lost](positions-that-lost-their-unit-keep-the-old-box.md), is refused too, unless that was the code's own.

**Test.** `test_a_unit_that_is_not_understood_does_not_get_the_old_box` in tests/cluster/test_science.py.

**Cost.** A sound snapshot whose column names the header's unit in yet another way needs `--units`, as the message says. A run on such a file that an older version has stopped should be finished by that version.
Where the column's unit is not understood, `--units` used to leave the header's numbers as they were, whatever it named.

**Found by** an independent check of [the fix for comoving units](comoving-unit-keeps-the-old-box.md).

**Independent check.** The test fails without the fix. Sixteen untouched results of the version before, in four formats and four units that are not understood, kept their box. So did snapshots whose coordinates
name the header's unit in eight ways, such as `kpccm/h` and `internal units`. Those in `megaparsec/h` and `cMpc/h` were refused. Coordinates that say `dimensionless` still get the header's box.
