# Converted positions that were saved without their unit kept the old box

**How it showed.** A result's positions were converted from Mpc to kpc, and saved as astropy's HDF5 without `serialize_meta`, which keeps the header and drops the units. They were wrapped into a box that was 1,000 times too small, with exit code 0.

**Cause.** [The header is converted](converted-positions-keep-the-old-box.md) to the columns' units. A column without one was taken to be in the header's.

**Fix.** An output's `position`, `centre` or `Coordinates` has a unit whenever its header has one. If that is gone, whatever needs the header's box, softening, time or G is refused. `--units` says what the column is in, and the header is converted to that.
Other programs' files whose positions never had a unit are read as before.

**Test.** `test_positions_that_have_lost_their_unit_do_not_get_the_old_box` in tests/cluster/test_science.py.

**Cost.** Such a file needs `--units` even if nothing was converted, since it does not show that. So does a plain `Table` in Mpc/h that astropy saved as FITS, though not the `QTable` that a call returns. `nbody` then needs all three units, or `--G`.
Bare numbers that the user has put under other names, such as x, y and z, were [noticed only later](renamed-bare-numbers-keep-the-old-box.md).

**Found by** an independent check of that fix.

**Independent check.** The test fails without the fix. The outputs of `nbody` and `export` in all four formats were read back with the same box, G and potential, for snapshots of GADGET and SWIFT, a comoving one, one dataset and a catalogue of haloes. So were three sets that the version before had written, and `fof`'s centres kept their box.
For a file without units, `--units` and `--box` each gave the right pairs, and `nbody` was right with `--G` or all three units. [Masses that have lost their unit](masses-that-lost-their-unit-keep-the-old-g.md) were not noticed.
