# Positions were still turned away from velocities that were integers

**How it showed.** `ea.nbody` ran on a table of Galactic coordinates and a `velocity` of integers, with only the positions in ICRS. And it refused bodies at rest that had any other column of floats.

**Found by** an independent check of the fix.

**Cause.** [The check](skycoord-is-turned-and-its-velocities-are-not.md) took a column of floats, and only that, for a sign of velocities.

**Fix.** It asks the library whether the call would read any.

**Test.** `test_velocities_of_integers_are_not_left_unturned_and_other_floats_are_no_velocities` in `tests/python/test_notebook.py`.

**Cost.** None.
