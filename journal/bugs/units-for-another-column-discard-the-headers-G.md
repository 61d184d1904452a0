# `--units` for any column made `nbody` ignore the header's G

**How it showed.** A run went on from an output that recorded `--G 43`, with `--units age=Gyr`, and took G = 1.

**Cause.** The header was passed over whenever `--units` was given, and only then: not for a saved tree that had been given it.

**Fix.** It is passed over only if the unit of a position, velocity or mass has been changed, by the option or by a saved tree.

**Test.** `test_only_other_units_for_the_bodies_overrule_the_headers_G` in tests/cluster/test_science.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Outputs of runs with `--units` for the positions or velocities, and `--G`, gave that G again.
