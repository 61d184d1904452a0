# Joined snapshots got the first one's mass

**How it showed.** `nbody 'galaxy_*.hdf5' -o merger.hdf5` stepped two galaxies with their own masses of 1 and 5, but wrote the first file's `MassTable` for all. The first file's softening counted for all, too.

**Cause.** `kind_of` described each kind of particle by the first file alone. The comparison of the files' headers ran before those had their kinds.

**Fix.** `KindsOfFiles` (snapshot_kinds.cc) reads the header of every file. A kind has a common mass only if all files agree on it, and otherwise the output gets `Masses`. A softening that differs becomes a `softening_doubt`, so `nbody` asks for `--softening`. A refusal of all such files was the other choice, but searches of them were right, and a merger is a natural use.

**Test.** tests/cluster/test_joined_snapshots.py: `test_every_particle_keeps_its_kind_and_mass` and `test_files_that_differ_in_their_softening_need_the_option`.

**Cost.** Each worker opens each HDF5 file once more, for its header. That was not timed.

**Found by** an independent check of the readers of files.
