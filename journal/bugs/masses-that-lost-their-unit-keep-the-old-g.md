# Masses that were converted, and saved without a unit, kept the header's G

**How it showed.** The masses of an output of `nbody` were converted to 1e10 solar masses and saved as bare numbers, beside the header and positions that had their unit. `nbody` used a G that was 1e10 times too small, and exited with 0. Bare velocities also kept the header's time.

**Cause.** Only [positions that had lost their unit](positions-that-lost-their-unit-keep-the-old-box.md) were noticed.

**Fix.** `mass`, `Masses`, `velocity` and `Velocities` are judged in the same way. If the header has a unit for such a column and the column has none, `nbody` refuses at its start to use the header's G, and for velocities also its time and H0.
Velocities that include a root of the scale factor never have a unit, and are read as before. So are the bare columns of another program's catalogue.

**Test.** `test_a_column_that_has_lost_its_unit_does_not_get_the_old_g` in tests/cluster/test_science.py.

**Cost.** Such a table needs `--units`, or for masses `--G`, even if nothing was converted, since it does not show that. So does a bare array that is given as `mass` or `velocity` beside such a table in Python.
One number for all masses is still taken to be in the header's unit. Bare numbers under other names were [noticed only later](renamed-bare-numbers-keep-the-old-box.md).

**Found by** an independent check of the fix for positions.

**Independent check.** The test fails without the fix. Outputs of GADGET and SWIFT snapshots, static, comoving and run to redshift 0, in four formats and with seven sets of options, were read back with the same G and potential as by 46f49e04.
Bare masses and velocities were refused, and `knn`, `fof` and `pairs` still took them. `--units` or `--G` gave the right G. Where the velocities include a root of the scale factor, bare masses need `--G`. No stopped run was resumed.
