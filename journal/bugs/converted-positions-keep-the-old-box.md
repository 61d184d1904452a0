# Positions that were converted to another unit kept the header's box as a bare number

**How it showed.** The positions of a result of `nbody` were converted from Mpc to kpc with astropy. Every command then wrapped them into a box of 100 kpc, and exited with 0: 537 pairs became 0.

**Cause.** Only G was converted from the header's units to the columns'. The box, the softening lengths, the time and H0 were not.

**Fix.** All are converted. Units that don't convert are refused where those numbers are needed. `fof` records the unit of its box too.
`--units` still only corrects a name. A box without a recorded unit, as from `BOXSIZE`, is in that of the positions, as before.

**Test.** `test_the_header_follows_columns_that_were_converted` in tests/cluster/test_science.py.

**Cost.** A table whose header is in `Mpc/h`, and whose positions say `Mpc`, needs `--box` or `--units` for a search, and for `nbody` must lose its header.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. A comoving snapshot that was converted from Mpc/h to kpc/h had the right box, softening, G and H0 from FITS, ECSV and HDF5. Outputs of runs with `--units` are read back with the same box and time.
A GADGET snapshot with h, whose `Coordinates` have the attribute `units = "Mpc"`, now needs `--units`, as the message says. A converted table that has lost its units, as astropy's HDF5 does without `serialize_meta`, still keeps the old box.
The first [must stay so](snapshot-converted-to-mpc-keeps-the-old-box.md), and the second has [since been fixed](positions-that-lost-their-unit-keep-the-old-box.md).
