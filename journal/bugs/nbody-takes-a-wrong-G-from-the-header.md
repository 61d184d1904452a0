# `nbody` took a G from the header that was not that of the file's bodies

**How it showed.** A SWIFT run with `G: 1` got forces of 6.7e-8 of the right ones. An output of `nbody` whose positions astropy
had converted, or of which another column of masses was chosen, kept its old G.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** SWIFT writes the run's G only under `PhysicalConstants/InternalUnits`, and we read `PhysicalConstants/CGS`. And our
outputs recorded G as a bare number.

**Fix.** SWIFT's own G is converted from its internal units. A header now records the units that its G is in, and G is converted
to those of the chosen columns, or refused if they don't convert. An older output has no such record: it is refused if its
columns' units give another G.

**Test.** `test_swifts_own_G_is_converted_from_its_internal_units` and `test_a_recorded_G_follows_the_units_of_the_columns` in
tests/cluster/test_science.py.

**Cost.** Headers have a new key, `G_units`. An older output that has units and a G of the user's own needs `--G` again.

**Independent check.** A G of the user's or the snapshot's own came through all four formats, `import`, `export` and
comoving snapshots. Older outputs are read, or refused as described. That refusal also meets a snapshot with a G of its
own that an older version imported.
