# A NaN in a batch's column became a plausible number

**How it showed.** One star's mass was NaN. `np.bincount(batch.owners, weight * batch.columns["mass"])` counted it as 1, so sums were up to 438 times too large, and `ratio[batch.rows] = others / own` stored `others`.

**Found by** an independent check of the latest fixes.

**Cause.** The fix for masks in batches gave floats with NaN as masked arrays. NumPy's masked arithmetic leaves the first operand under the mask, and an assignment or `np.bincount` drops the mask.

**Fix.** A missing float is a plain NaN, from every kind of table. `Neighbours.sum` leaves a NaN out only for a neighbour that has NaN in one of the batch's columns.
Skipping every NaN, as was suggested, would give 0 to a star whose own mass is unknown, and hide a kernel's 0 / 0.

**Test.** `test_a_missing_float_of_a_batch_never_becomes_a_number` in tests/python/test_in_process.py.

**Cost.** Floats that the user has masked came as a masked array in 0.2.0, with the same trap, and now come as NaN. Integers and flags have no NaN, and stay masked.
