# A snapshot with h whose `Coordinates` say `Mpc` was refused

**How it showed.** `pairs` asked for `--units` for a GADGET snapshot whose `Coordinates` had the attribute `units = "Mpc"`. It had been read rightly before.

**Cause.** [The header's box is converted](converted-positions-keep-the-old-box.md) to the column's unit, and the `Mpc/h` that the header implies does not convert to `Mpc`. But a snapshot's box is in the unit of its coordinates, whatever that is called.

**Fix.** If the two differ only by h, the header's units lose their h when the snapshot is opened. G is the same number then. H0 is not, and follows from the density.

**Test.** `test_coordinates_that_name_their_unit_without_h_keep_their_box` in tests/cluster/test_snapshots.py.

**Cost.** None for searches. `nbody` asks for `--G` if the masses are still over h, as it did before.

**Found by** an independent check of that fix.
