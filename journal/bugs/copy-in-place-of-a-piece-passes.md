# A copy of one file passed for a missing file of a snapshot or catalogue

**How it showed.** `snap.0.hdf5` was copied over `snap.2.hdf5`, which had as many particles, as the pieces of initial conditions do. `import` took a third of the particles twice, and exited with 0.
In a catalogue of haloes any file passed for any other.

**Cause.** Particles and files were only counted, and haloes not at all.

**Fix.** Two files that have rows and the same bytes are refused. Only files of one size are compared, and only up to their first difference. The haloes of AREPO and GADGET-4 must add up to the header's total.
A piece of another run with the same header and as many rows still passes, since nothing in it need tell. A copy that was packed or written anew needed [a later fix](repacked-copy-passes-for-a-missing-piece.md).

**Test.** `test_a_copy_in_place_of_a_piece_is_refused` and `test_a_copy_in_place_of_a_file_of_haloes_is_refused` in tests/cluster/test_snapshots.py.

**Cost.** Each worker opens each file once more, and reads the beginnings of those that have one size. It reads true copies in full before it refuses them.
A catalogue in several files that was thinned out must have its total corrected.

**Found by** an independent check of [an earlier fix](wildcard-reads-part-of-a-catalogue-of-haloes.md).

**Independent check.** The tests fail without the fix. Reading it found no fault.
