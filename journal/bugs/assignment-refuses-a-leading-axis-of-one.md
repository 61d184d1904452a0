# An assignment refused a leading axis of length 1

**Found by** an independent check of the programs' interfaces.

**How it showed.** A value of the shape (1, 3) for a row of 3 raised `ValueError`. NumPy and h5py take it.

**Cause.** `np.broadcast_to` drops no axes, unlike an assignment.

**Fix.** Such axes are dropped first.

**Test.** `leading_axes_of_one` in tests/python/half_done.py. The bug's own script ended without a sync, which is by now
an error of its own. The test syncs, and compares with NumPy.

**Cost.** None.
