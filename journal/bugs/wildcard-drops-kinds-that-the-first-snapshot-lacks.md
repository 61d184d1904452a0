# A wildcard dropped the kinds that the first snapshot lacked

**How it showed.** `import 'galaxy_*.hdf5:all'` stored 100 of 150 particles and said nothing, since only the second file had `PartType2`.

**Cause.** `open_parts` took the list of kinds from the first file.

**Fix.** The kinds are the union over all files, from [`KindsOfFiles`](joined-snapshots-get-the-first-ones-mass.md). So are the default choice and the list of what is left out. A file whose header's lists are too short to count a kind has none of it.

**Test.** tests/cluster/test_joined_snapshots.py: `test_every_particle_keeps_its_kind_and_mass` and `test_gas_is_left_out_although_the_first_file_has_nothing_else`.

**Cost.** Nothing beyond the other fix's.

**Found by** an independent check of the readers of files.
