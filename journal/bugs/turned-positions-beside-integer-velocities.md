# Positions were still turned away from velocities that were integers

**How it showed.** `ea.nbody` ran on a table of Galactic coordinates and a `velocity` of integers, with only the positions in ICRS. And it refused bodies at rest that had any other column of floats.

**Found by** an independent check of the fix.

**Cause.** [The check](skycoord-is-turned-and-its-velocities-are-not.md) took a column of floats, and only that, for a sign of velocities.

**Fix.** It asks the library whether the call would read any.

**Test.** `test_velocities_of_integers_are_not_left_unturned_and_other_floats_are_no_velocities` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** The test fails at 46f49e04. Velocities were refused as integers in `vx`, `vy` and `vz`, as named columns, and as values. Bodies at rest ran, also with `velocity=0` beside such a column,
with a column of masses, and with a softening that has a unit.
