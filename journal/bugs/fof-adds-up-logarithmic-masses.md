# `fof` added up masses whose unit said that they were logarithms

**How it showed.** Two galaxies of 9 and 11 `dex(solMass)` made a group of 20 `dex(solMass)`, with its centre in the wrong place.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Nothing looked at the unit of the masses.

**Fix.** If `fof` finds such a column by itself, the masses count as unknown, and the groups' masses are NaN. `nbody` refuses the
column, and so does `--mass`. Logarithmic distances are refused too.

**Test.** `test_logarithms_are_no_masses` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** `log(Msun)`, `log10(Msun/h)` and `[solMass]` gave NaN, and so did astropy's `Dex` in ECSV, FITS,
HDF5 and a saved tree. `nbody` refused the tree and an import. A unit that only ends in such a word, as `Msun (log)`
does, was not recognized, and now is (`Units.ALogarithmIsKnownWhereverItsWordStands`). Any unit in square brackets counts as a logarithm, as it does at the CDS.
