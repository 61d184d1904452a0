# An output of no steps let a run leave out the gas

**How it showed.** `nbody ics.hdf5 --steps 0 -o copy.hdf5` converts a snapshot, and is allowed to drop its gas. `nbody copy.hdf5 --dt 0.01` then runs without the gas's pull and exits with 0, although nobody gave `--partial-matter` or named a kind. Only the old lines of explanation mention it. The same bodies from `import` and `export` are refused.

**Cause.** Any record of a run passed for the user's choice of matter.

**Fix.** The record says if nobody has chosen, and that is handed on through further conversions. Leaving the record out would have lost the softening.

**Test.** `test_gas_is_left_out_only_on_request` in tests/cluster/test_nbody_defaults.py.

**Cost.** One more key in an output's header. Outputs of 0.2.0 lack it, and still go on.

**Found by** an independent check of the science commands.
