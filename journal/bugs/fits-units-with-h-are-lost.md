# Units that astropy keeps in the comments of FITS were ignored

**How it showed.** Two QTables in `Mpc/littleh` and `kpc/littleh` were matched as if they had one unit, with exit code
0. One in plain Mpc was accepted as well.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** FITS can't express h. So astropy writes no `TUNIT`, and describes the column in comments.

**Fix.** A column without `TUNIT` takes its unit from that description, as in ECSV and HDF5.

**Test.** `test_a_unit_that_astropy_keeps_in_the_comments_of_fits_is_read` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The test fails without the fix. Such a table is read from `.fits.gz` too, and can be matched with HDF5 in `Mpc/h`. One with a
`SkyCoord`, a `Time` and a logarithm is read as before. A plain `Table`, unlike a `QTable`, still shows no unit with h.
