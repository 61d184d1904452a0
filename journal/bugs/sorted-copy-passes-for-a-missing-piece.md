# A sorted copy of one piece of a snapshot passed for a missing piece

**How it showed.** `snap.2.hdf5` was replaced by a copy of `snap.0.hdf5` whose rows were in another order. Both had as many particles. `import` took some particles twice, lacked others, and exited with 0.

**Cause.** Pieces were [compared row by row](repacked-copy-passes-for-a-missing-piece.md), in the order that they had.

**Fix.** A piece's digest is a sum over its rows. That takes all rows, so the workers share the work, in up to three phases for each kind. The first counts the rows of each piece.
The second reads the positions of pieces with equal counts, and the third all columns of those that still agree. Only two pieces that agree in whole rows are refused.

Ids alone decide nothing, since sound files may have none, only zeros, or the same in each piece. So a copy whose values were changed still passes: a box that was tiled from one piece is just that, and is sound.

The phase that stamps the input notes that the run has these phases. A run that an older version began is resumed without them, and so finds only a copy whose rows are in the same order.

**Test.** `test_a_sorted_copy_in_place_of_a_piece_is_refused` in tests/cluster/test_snapshots.py.

**Cost.** A snapshot in several files takes one more sync for each kind. If pieces have equal counts, as in initial conditions, it takes another, and their positions are read once more. A failure starts that pass over.
A worker no longer opens every piece for this check.

**Found by** an independent check of the earlier fix.

**Independent check.** The test fails without the fix. A reversed copy of a piece of 9 million rows, which takes two items, was refused, and passed with one value changed. `nbody` and `fof` on pieces with equal counts were killed in the version before, four times each, and their resumes wrote the same rows.
But such a resume lost the older check too, which [is mended](resume-of-an-older-run-skips-the-check-of-pieces.md).
