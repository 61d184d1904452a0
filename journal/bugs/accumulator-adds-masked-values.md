# Accumulators and assignments used the values under a mask

**Found by** an independent check of the programs' interfaces.

**How it showed.** A FITS column with one missing count gave a cell 1000004 for 5.

**Cause.** `np.asarray` and `np.broadcast_to` drop masks.

**Fix.** _masks.py finds the masks of arrays, lists, and astropy's tables and rows. An accumulator leaves masked values
out. An assignment stores NaN, NaT or empty text, and refuses them for other types. Masked indices of either are
refused. To refuse every mask would have broken the assignment of a FITS column of floats, whose NaN astropy masks.

**Test.** `masked_values` in tests/python/half_done.py.

**Cost.** Masked integers now need `.filled()` before an assignment.
