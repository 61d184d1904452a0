# A run from an HDF5 output of `nbody` no longer warned of the missing gas

**How it showed.** The first run said that its density lacked the gas, so that H0 was wrong. A run from its output took
the same wrong H0 in silence.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The output is a snapshot whose header counts only the kinds that it has. The other kinds were not recorded,
and a reader took them from those counts alone.

**Fix.** Our own attribute records them. A reader adds them to the kinds that the header counts, and takes away those
that it reads.

**Test.** `test_a_density_that_lacks_the_gas_is_said_to_give_a_wrong_H0` in tests/cluster/test_science.py.

**Cost.** Every command that reads such an output says which kinds it lacks.

**Independent check.** It held. The warning came for outputs in all four formats, their imports and exports, an output
of such an output, an intermediate snapshot, `:all` and `:PartType1`. It did not come for an output of all kinds that
was read with `:all`, nor after the gas was copied back by hand.
