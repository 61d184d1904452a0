# `gravity::Simulation` overwrote its points' `user` and checksum

**How it showed.** Both came back with other values, and the old values had changed the velocities' low bits.

**Found by** an independent check of an earlier fix, before any release had the fault.

**Cause.** [The remainders of the velocities](float32-kicks-lost.md) lie in those bytes. `nbody` does not use them, but a program of one's own may.

**Fix.** Remainders are used only with `Physics::has_remainders`, which `nbody` sets. Looking whether the bytes are all 0 was rejected: zeros may be results too, and the extra phase would break the replay of stopped runs.

**Test.** `test_a_simulation_of_ones_own_carries_its_points_results_along` in tests/cluster/test_small_kicks.py.

**Cost.** A program that does not ask for remainders has a `Point`'s float32 velocities, as in 0.1.0, and so loses tiny kicks.
