# A reordered table without its column `PartType` got the wrong softening lengths

**How it showed.** A table of a snapshot of several kinds was reversed, and saved with its header but without `PartType`. `nbody` gave the header's lengths to the wrong rows, and exited with 0.

**Cause.** The header has the kinds as ranges of rows, and [only `PartType` shows](sorted-snapshot-table-loses-its-softening.md) that those are stale. Without it they were trusted, since `--keep none` left it out of our own outputs.

**Fix.** `nbody` forgets the kinds of such a table, as Python does in memory, and so asks for `--softening`. One length for each kind says that the rows are in order. A table of several kinds that `nbody` writes always has `PartType`.

**Test.** `test_a_table_without_its_column_of_kinds_gets_no_softening_by_rows` in tests/python/test_notebook.py.

**Cost.** An output has a byte more in each row with `--keep`. An older output that `--keep` left without `PartType` needs `--softening`, even if it is in order, and a run that an older version began from one must begin again.
If an older version stopped while it wrote such an output, [that file is written anew](output-begun-with-other-columns-aborts-the-resume.md).

**Found by** an independent check of [an earlier fix](header-in-astropys-ecsv-or-hdf5-is-ignored.md).

**Independent check.** The test fails without the fix. An output with `--keep none` gave the same potential from all four formats. The version before was killed while it wrote such an output as .npy or FITS: `--resume` then aborted with a broken invariant, and with another output it wrote the right file.
[Stacked outputs of one kind each](stacked-outputs-get-the-last-ones-softening.md) still got the wrong lengths.
