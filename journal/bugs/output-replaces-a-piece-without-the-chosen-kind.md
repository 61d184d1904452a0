# An output replaced a file of its input that had none of the chosen particles

**How it showed.** All stars of a snapshot were in its first file. `knn snap.0.hdf5:PartType4 -o snap.1.hdf5` replaced the second, with its dark matter, and exited with 0.

**Found by** an independent check of the science commands.

**Cause.** `Concatenation` passed over such a piece before it noted its name.

**Fix.** It notes the piece in `TableReader::files_without_rows`, which `check_keeps_input` heeds. Adding it to `files` would be shorter, but those are stamped, so a run that 0.2.0 began on such a snapshot could not be resumed.

**Test.** `test_an_output_spares_a_piece_that_lacks_the_chosen_kind` in tests/cluster/test_spared_files.py.

**Cost.** None.
