# A snapshot that was split by hand was read in part, and one that was merged was refused

**How it showed.** `knn snap.0.hdf5` took 1,000 of 4,000 particles, and exited with 0.

**Cause.** `NumFilesPerSnapshot` was taken from the run's `Parameters` before the `Header`.

**Fix.** The `Header` comes first.

**Test.** `test_the_header_tells_the_number_of_files` in tests/cluster/test_snapshots.py.

**Cost.** None.
