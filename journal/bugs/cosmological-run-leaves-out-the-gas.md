# A cosmological run left out the gas

**How it showed.** With 16% of the matter in gas, `nbody ics.hdf5 --to-redshift 0` grew a linear wave to 0.71 of its right amplitude, and exited with 0. Only the end of a line on standard output told of it.

**Found by** an independent check of the science commands.

**Cause.** A snapshot's name stands for its collisionless kinds, and a density that did not fit the header gave only a warning.

**Fix.** `nbody` refuses to move, or to write the forces of, bodies that lack their snapshot's gas, also without expansion, and also after an import. It refuses comoving steps if the masses miss Omega_m by over 1%, or if H0 would follow from a part of them.
The user can choose such a run: by naming the kinds, as in `FILE:PartType1`, or with `--partial-matter`, which arrays and tables in memory need. A run from the output of a run that left kinds out is not asked again, nor is one that an earlier version began.

**Not chosen.** Taking the gas by default would treat it as collisionless without the user's word, and would change the rows of the output.

**Test.** `test_gas_is_left_out_only_on_request` and `test_a_universe_that_lacks_matter_is_refused` in tests/cluster/test_nbody_defaults.py.
Older tests whose snapshots have gas or arbitrary masses now give `--partial-matter`, and the one that expected the warning expects the refusal.

**Cost.** Such runs need `:all`, the kinds' names or the option.
