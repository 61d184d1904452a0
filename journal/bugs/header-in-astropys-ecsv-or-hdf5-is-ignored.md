# A result that astropy had saved as ECSV or HDF5 was read as open space

**How it showed.** `pairs` missed the pairs across the faces, and `nbody` went on from time 0, with exit code 0. As FITS the same table kept its box.

**Cause.** astropy saves our header, `EPOCHARR` in a table's `meta`, in its YAML or in an attribute of the dataset. Neither was looked at.

**Fix.** Both are read.

**Test.** `test_the_header_is_found_wherever_astropy_saves_it` in tests/cluster/test_science.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. A snapshot's result gave the same box, softening and H0 from ECSV and both forms of HDF5 as from FITS. Cut short, it was refused in all four.
Reversed, it was refused if it kept its column `PartType`. Without that column, nothing tells that the header's ranges of kinds are stale, so [such a table now needs `--softening`](table-without-its-kinds-gets-the-wrong-softening.md).
