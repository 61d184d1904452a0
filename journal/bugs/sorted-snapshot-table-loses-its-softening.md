# A snapshot's table ran on with no softening once it was sorted or cut

**How it showed.** `ea.nbody(bodies[::-1])` gave velocities that were off by five times the largest. A table that another program had sorted, and written with its header, had the lengths applied to the wrong rows.

**Found by** an independent check of the clients.

**Cause.** The header has the lengths by kind, and the kinds as ranges of rows. Kinds that no longer fitted were forgotten, lengths and all. In a file only the number of rows was compared.

**Fix.** The header remembers that it had lengths, and `nbody` then asks for `--softening`. It also compares each row's `PartType` with the header, unless the file is a snapshot.

**Test.** `test_a_snapshot_whose_rows_were_sorted_or_cut_gets_no_other_softening` in `tests/python/test_notebook.py`.

**Cost.** Such a table needs `--softening`, and such a file must be sorted by `PartType` again. The header has one more key, `lost_softening`.

**Independent check.** The test fails without the fix. A snapshot of four kinds kept its potential energy through FITS, .npy, CSV, HDF5, `keep="none"`, an import and a saved tree. Cut or doubled, in memory or by a wildcard, it was refused. Not caught: astropy's `vstack` of two tables of one kind each keeps the last header, with a warning of its own, and that header's length then holds for all rows.
