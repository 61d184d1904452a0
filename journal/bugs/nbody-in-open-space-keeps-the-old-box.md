# The output of `nbody --open` kept the input's periodic box

**How it showed.** After steps with `--open`, the output's header still had the box. A later `nbody`, `knn` or `fof` on it took space for periodic, and wrapped the bodies that had escaped.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The output's header began as the input's, and only a periodic space was recorded in it.

**Fix.** Once bodies have taken a step in open space, their header has no box. With `--steps 0` nothing has moved, and the box stays.

**Test.** `test_bodies_that_moved_in_open_space_are_not_wrapped_into_their_old_box` in tests/cluster/test_snapshots.py.

**Cost.** Such a GADGET snapshot has a `BoxSize` of 0. To take it for periodic again, give `--box`.

**Independent check.** With GADGET and SWIFT snapshots, a resumed open run gave the same coordinates of kind 1 as an unbroken one, and its output was open. So was a snapshot from half way through an open run of a cosmological input.
Comoving runs, `--static` and `--steps 0` kept their box, and `--box` brought it back. A resume without `--open` was refused. A SWIFT output keeps its `BoxSize`, but is read as open. Nothing broke.
