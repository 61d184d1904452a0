# A repacked copy of one piece of a snapshot passed for a missing piece

**How it showed.** `snap.2.hdf5` was replaced by a compressed copy of `snap.0.hdf5`, which had as many particles. `import` took a third of the particles twice, lacked another third, and exited with 0.

**Cause.** The files were [compared byte for byte](copy-in-place-of-a-piece-passes.md), but their rows were not.

**Fix.** Pieces are compared in steps, each among those that still agree: by their number of rows, their first 64 positions, their first 64 rows, and all rows of the group. Only two that agree in every readable column are refused.
A group without positions is not judged, since its values may well be the same. The rows are read outside the library's lock, with memory from the cache. No phase is added, so stopped runs still resume.
A copy whose rows were sorted or changed still passes, as a piece of another run does.

**Test.** `test_a_repacked_copy_in_place_of_a_piece_is_refused` in tests/cluster/test_snapshots.py.

**Cost.** Each worker opens each piece once more for each kind. Of pieces with equal counts it reads 64 positions, which inflates one chunk of each if they are compressed. It reads true copies in full before it refuses them.

**Found by** an independent check of the earlier fix.

**Independent check.** The test fails without the fix. A sound snapshot in 40 pieces with equal counts gave the same pairs and potential as before. With one kind of one piece overwritten by another's, that kind was refused, also as `:all` and as one dataset, and another kind was still read.
A sorted copy needed [a later fix](sorted-copy-passes-for-a-missing-piece.md).
