# Coordinates that were converted to `cMpc` or `ckpc/h` kept the header's box

**How it showed.** A snapshot in Mpc/h had its `Coordinates` divided by h, and given the unit `cMpc`. `pairs` counted 1,144 pairs for 307, with exit code 0. With `Mpc` it [was refused](snapshot-converted-to-mpc-keeps-the-old-box.md).

**Cause.** A unit that is not understood was taken to be the header's, and the comoving spellings are among those.

**Fix.** `ckpc`, `cMpc` and `cGpc`, with or without h, are compared with the header's unit, and refused if their size differs. If it is the same, they are read as before.

**Test.** `test_nor_do_coordinates_in_another_comoving_unit` in tests/cluster/test_snapshots.py.

**Cost.** Coordinates that say `cMpc`, but are in the header's Mpc/h, need `--units`, as the message says. Other names were [fixed later](unit-that-is-not-understood-keeps-the-old-box.md).

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. In snapshots whose header agrees, `ckpc/h`, `ckpc` and three spellings of `cMpc/h` gave the counts of 5b1c8179. If `HubbleParam` is 1, `ckpc/h` is now refused, as `kpc/h` was already, and needs `--units`. This was before the later fix.
