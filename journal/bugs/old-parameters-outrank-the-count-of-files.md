# A snapshot that was split by hand was read in part, and one that was merged was refused

**How it showed.** `knn snap.0.hdf5` took 1,000 of 4,000 particles, and exited with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `NumFilesPerSnapshot` was taken from the run's `Parameters` before the `Header`.

**Fix.** The `Header` comes first.

**Test.** `test_the_header_tells_the_number_of_files` in tests/cluster/test_snapshots.py.

**Cost.** None.

**Independent check.** The fix had brought the opposite bug: pieces whose `Header` says 1 file, while their `Parameters`
rightly say 4, were read in part with exit 0. A header that says 1 is now passed over if the file has fewer particles of
a kind than its total: `test_a_piece_whose_header_calls_it_the_only_file_is_read_with_the_others`. If neither group
tells of other files, the file is still read alone, as a cut-out is.
