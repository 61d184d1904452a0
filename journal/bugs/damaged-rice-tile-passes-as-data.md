# A damaged Rice tile passes as data

**Found by** an independent check, and kept as a known bug.

**How it showed.** One bit of a tile-compressed FITS file is flipped. `import` exits with 0 and gives other numbers, although the file's `DATASUM` shows the damage.

**Cause.** Rice has no checksum of its own, and `DATASUM` is not checked.

**Fix.** A phase at the opening has CFITSIO verify the `DATASUM` of each such table, on one worker. At first, whoever read row 0 did that, so a program that read only other rows checked nothing.
Without a `DATASUM`, nothing can show the damage.

**Test.** `test_a_flipped_bit_in_a_rice_tile_is_refused` in tests/cluster/test_catalogues.py.

**Cost.** The whole compressed table is read once more.
