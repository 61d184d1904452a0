# One piece of a snapshot was read alone if no header counted the files

**How it showed.** `knn snap.2.hdf5` took 63 of 375 particles, and exited with 0. The header had no
`NumFilesPerSnapshot`, or said 1.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only a count above 1 made a file stand for others, although `NumPart_Total` showed that it was a piece.

**Fix.** The files that are numbered alike are taken if they have the same header, and their particles add up to the
total. Otherwise a piece without a count is refused, unless a wildcard names all pieces. A file whose header says that
it is the only one is then read alone, since nothing tells it from a cut-out. A total now includes its high word,
without which 2048^3 particles count as none.

**Test.** `test_pieces_that_no_header_counts_are_found_by_their_total` in tests/cluster/test_snapshots.py.

**Cost.** A cut-out that has kept the totals of its snapshot, and has no count of files, is refused. The message says to
set that count to 1.

**Independent check.** A piece with empty datasets was still read alone, as 0 or 100 of 150 particles. And if the headers said 1, pieces that were found by one
kind could lack some of another. Both exited with 0, and are mended (`test_uncounted_pieces_may_hold_none_of_a_kind`). Pieces whose headers say 1, and
which have a gap, or are numbered from 1 or with leading zeros, were still taken for cut-outs:
[mended since](pieces-that-claim-to-be-alone-are-read-short.md).
