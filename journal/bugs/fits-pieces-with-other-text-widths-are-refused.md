# Pieces of a catalogue were refused for the width of their text

**How it showed.** `knn 'part?.fits'` refused files that astropy had written one by one.

**Cause.** astropy makes text as wide as each file's longest value, and the files of a wildcard had to have equal types.

**Fix.** The joined table has the greatest width, and narrower values are padded with zeros. That holds for FITS, HDF5 and .npy.

**Test.** `test_pieces_may_differ_in_the_width_of_text` in tests/cluster/test_ordinary_input.py.

**Cost.** One more copy of the rows of a narrower file. Pieces whose numbers differ in type are still refused.

**Found by** an independent check.
