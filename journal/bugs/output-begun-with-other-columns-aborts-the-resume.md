# `nbody --resume` aborted on an output that an older version had begun

**How it showed.** A version without [the column `PartType`](table-without-its-kinds-gets-the-wrong-softening.md) was killed while it wrote a `--keep none` output as .npy or FITS. `--resume` then aborted with a broken invariant.
ac2ff59 did not show it in four tries.

**Cause.** The saved phase had made the file, and the places of its columns, for one column less. The writer went by the new columns. For CSV and arrays, nothing compared the rows' size with that of the saved array either.

**Fix.** Such a file is given up, as one that is gone is, and `nbody` writes it anew. An output that can't be given up, such as an array, is refused with the cause.

**Test.** `test_an_output_that_was_begun_with_other_columns_is_written_anew` in tests/cluster/test_resumed_outputs.py.

**Cost.** None.

**Found by** an independent check of the earlier fix.

**Independent check.** The new comparisons refused no sound run: `nbody --keep none` into FITS, which the version before had begun, was killed at four points, and each resume wrote the same rows. A version without `PartType` was not tried.
