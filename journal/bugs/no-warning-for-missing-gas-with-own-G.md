# With `--G` and no units, a comoving run without its gas took a wrong H0, and gave no warning

**How it showed.** H0 was 0.917 for 1, and the velocities 4% too low. docs/nbody.md promises a warning when the masses fall short
of Omega_m.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** H0 was derived from the bodies' mass, and that same mass was then checked against it.

**Fix.** If H0 comes from the density and kinds of particle were left out, the promised warning names them, and says to give
`:all`.

**Test.** `test_a_density_that_lacks_the_gas_is_said_to_give_a_wrong_H0` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The warning also came for an import, an export of it, gas alone, and a run that went on from a
FITS or CSV output, and not for `:all`. It is not repeated by a run that goes on from an HDF5 output, which is a
snapshot that no longer tells of the gas.
