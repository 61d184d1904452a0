# `nbody` refused a column that it keeps only after its last step

**How it showed.** An independent check ran `nbody` on a compressed file in which one column, which only the output needs, had chunks too large for the cache.
The run took all of its steps, and then ended with "Give a --cache of", and no output. Without `--dir` its work was lost.

**Found by** an independent check.

**Cause.** [The bound on memory](compressed-hdf5-passes-the-memory-bound.md) refuses a chunk when it is read, and kept columns are first read when the output is written.

**Fix.** A table knows, from the opening of all of its files, which columns it would refuse. The trial of the output, before the first step, refuses to keep those.

**Test.** `test_a_kept_column_that_cannot_be_inflated_is_refused_before_the_first_step` in tests/cluster/test_snapshots.py.

**Cost.** None.

**Independent check.** The refusal came before the first step for HDF5, FITS, .npy and CSV output, with and without `--keep`, and also if only the second of two files had such chunks. With `--keep none` both inputs ran.
