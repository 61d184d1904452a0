# An unused dataset of another length stopped a search

**How it showed.** A group with `x`, `y`, `z` and a list of bins was refused.

**Cause.** All datasets of a group had to be equally long.

**Fix.** The reader is told which columns hold the coordinates, and leaves out datasets of another length than theirs. It does not take the commonest length, which would be a guess. What is left out still keeps `nbody` from assuming masses or velocities.

**Test.** `test_datasets_of_another_length_than_the_points_are_left_out` in tests/cluster/test_ordinary_input.py.

**Cost.** The coordinates are opened twice.

**Found by** an independent check.
