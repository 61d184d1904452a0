# A damaged Rice tile passes as data

**Found by** an independent check, and kept as a known bug.

**How it showed.** One bit of a tile-compressed FITS file is flipped. `import` exits with 0 and gives other numbers, although the file's `DATASUM` shows the damage.

**Cause.** Rice has no checksum of its own, and `DATASUM` is not checked.

**Fix.** Whoever reads the first row of such a table has CFITSIO verify its `DATASUM`. A check at the opening would make every worker read all of every file.
So a read that leaves out the first row checks nothing. Without a `DATASUM`, nothing can show the damage.

**Test.** `test_a_flipped_bit_in_a_rice_tile_is_refused` in tests/cluster/test_catalogues.py.

**Cost.** Each worker that reads the first row reads the whole compressed table once more.
