# `nbody` left out an unused column named `Mass` without a word

**How it showed.** With `--mass m200 --keep Mass`, the output lacked `Mass`. So it did for `Masses`, `Velocity` and `Coordinates`. The documents promised the input's other columns.

**Cause.** Such columns are left out on purpose, since a later run would take them for the bodies' own. Nothing said so.

**Fix.** `nbody` names them at its start, and says to rename them. They can't be kept under their names, which FITS does not tell from `mass` and `velocity`. The input still has them, in the same order of rows.

**Test.** `test_nbody_names_the_unused_columns_that_its_output_cannot_keep` in tests/cluster/test_science.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the change. But a message is no fix: P125 promises the other columns, and even `--keep Mass` exits with 0 without it. So it stayed open [until such columns were renamed](nbody-leaves-out-an-unused-column-named-mass.md).
