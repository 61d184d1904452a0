# The resume of an older version's run took a copied piece that had been refused

**How it showed.** An older version refused a snapshot with a repacked copy in place of a piece. The same `import --resume`, with the version that [finds sorted copies](sorted-copy-passes-for-a-missing-piece.md), counted those particles twice, and exited with 0.

**Cause.** A run that an older version began has no phases for the comparison, so it was left out. But that version had saved the input's stamp before it compared the pieces.

**Fix.** In such a run each worker compares the pieces by itself, and in the order of their rows, as that version did.

**Test.** `test_the_pieces_of_a_snapshot_are_compared_in_a_run_that_an_older_version_began` in tests/cluster/test_resumed_outputs.py.

**Cost.** Each worker of such a run opens every piece, as it did before. A sorted copy is still not found there.

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. A repacked copy that the real 5b1c8179 had refused was refused again by `--resume`. Commands on a sound snapshot in three pieces were killed in that version, and their resumes wrote the rows of a clean run.
