# monofonIC's initial conditions for SWIFT could not be run

**How it showed.** docs/cosmology.md said that its files work. `nbody` refused those for SWIFT, as a universe with
Omega_m = 0, and offered only `--static`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** That output of monofonIC has units, a box and a redshift, but neither Omega_m nor h (its
src/plugins/output_swift.cc). SWIFT takes them from its parameter file. The masses give only Omega_m h^2.

**Fix.** `nbody --cosmology OMEGA_M,h` gives them, and the refusal names that option. It is refused if the header has an
Omega_m. The outputs record both.

**Test.** `test_the_cosmology_that_monofonic_leaves_to_swift_is_asked_for` in tests/cluster/test_science.py.

**Cost.** One more option.

**Independent check.** A resume with another `--cosmology` is refused, as are bad values. Outputs in HDF5 and FITS carry it on. For a header in GADGET's units the given h is not
used or recorded, since it cancels. Nothing gave a wrong answer.
