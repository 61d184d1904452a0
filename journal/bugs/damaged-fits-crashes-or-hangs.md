# A damaged `.fits.fz` table corrupted a worker's heap, or made it spin for ever

**How it showed.** Of 156 files with a run of zeros, 32 aborted the worker and one hung it. A wrong `ZNAXIS1` or `ZTILELEN`
crashed it too, and an ASCII table with `NAXIS1 = 0` killed it with SIGFPE.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each tile went unchecked to CFITSIO's `fits_uncompress_table`, which trusts the header's sizes. Nothing checked
`NAXIS1` before it was divided by.

**Fix.** We undo a tile ourselves. A gzipped column must end properly, with the right checksum, at just its size. The columns'
widths must add up, and the rows must fit the number of tiles. Only Rice is left to the library, with padding that stops its
decoder. Rice has no checksum, so damage that leaves its lengths plausible goes unnoticed, as it does in a plain FITS file.

**Test.** `test_a_damaged_fits_table_is_refused_by_name` in tests/cluster/test_catalogues.py.

**Cost.** None.

**Independent check.** Eight tables with every type of column, in each algorithm and with tiles of 1 to a million rows,
gave the bytes of their plain files. Of 34 files with a wrong keyword, descriptor or heap, 32 were refused by name, and
two were read rightly.
