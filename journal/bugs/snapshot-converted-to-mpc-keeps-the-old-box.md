# A snapshot whose coordinates were converted from Mpc/h to Mpc kept the old box

**How it showed.** `Coordinates` were divided by h, and given the attribute `units = "Mpc"`. `pairs` wrapped them into the box of the header, and counted 2,892 pairs for 784, with exit code 0.

**Cause.** Such a file [had been refused](converted-positions-keep-the-old-box.md). So had one that only names its unit loosely, and to read that one again, the header's units were made to lose their h. The two look alike.

**Fix.** That change is undone, so both are refused.

**Test.** `test_coordinates_that_name_their_unit_without_h_do_not_get_the_old_box` in tests/cluster/test_snapshots.py.

**Cost.** A snapshot with h whose `Coordinates` say `Mpc`, but are in Mpc/h, needs `--units Coordinates=Mpc/h`, as the message says.

**Found by** an independent check of that change.

**Independent check.** `pairs`, `knn`, `fof` and `nbody` refused such a snapshot. `pairs` also refused one dataset of it, one in which only a kind or one of three files was converted, `kpc`, and the attributes `unit` and `Units`. In `kpc/h`, and from SWIFT in `kpc`, the counts were right.
With `cMpc` it still kept the old box, which is [now fixed](comoving-unit-keeps-the-old-box.md). A name that is not understood, such as `megaparsec`, was [fixed later](unit-that-is-not-understood-keeps-the-old-box.md).
