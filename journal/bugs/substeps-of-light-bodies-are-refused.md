# Substeps of very light bodies were refused

**How it showed.** `nbody --individual-steps` on a galaxy in SI units, with test particles of 1 kg, failed: "a mass of 5.68e-12 within 1.96e+20 gives accelerations too small for float32".

**Found by** an independent check of the science commands.

**Cause.** Substeps solve the fast bodies alone, and the solver judged that part as if it were the whole system.

**Fix.** Substeps set `Settings::is_part`, which skips both checks for weak pulls. The whole system has passed them in the same step.

**Test.** `test_substeps_of_bodies_that_are_too_light_to_pull_each_other` in tests/cluster/test_step_lengths.py.

**Cost.** None.
