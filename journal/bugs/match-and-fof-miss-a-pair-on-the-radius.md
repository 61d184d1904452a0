# `match` and `fof` missed a pair whose distance was just the radius

**How it showed.** A radius that was taken from an earlier result lost that pair in 4 of 8 tries. On the sky, `--radius 0.3` gave 397 pairs, while a wider search listed 399 with a distance of at most 0.3.

**Cause.** The squared distance was compared with `radius * radius`, which may round to less than a square with that root. On the sky, the chord of the radius was rounded too, and so were those of the edges of `pairs`.

**Fix.** The limit is the greatest square whose root is at most the radius, as it already was for `pairs` in space. On the sky, the chord is found by bisection, with the function that gives the written angles.

**Test.** `test_a_pair_whose_distance_is_the_radius_is_a_match_and_friends` and `test_on_the_sky_radii_and_edges_go_by_the_distances_that_are_written` in tests/cluster/test_searches.py.

**Cost.** For pairs within the last bit of the radius, as on a lattice, the answer may differ from SciPy's, which compares squares. A `match` or `fof` with such pairs that an older version has stopped should begin again.

**Found by** an independent check of the clients' calls.

**Independent check.** The tests fail without the fix. For 36 radii, nearly all taken from written distances, in open space, in a box and on the sky up to 180 degrees, `match` and `fof` agreed with a wider search. So did `pairs`, except that an edge of 180 degrees includes opposite points, as it did before.
A `match` on a lattice with `--radius` the root of 3, which 5b1c8179 had stopped after its count, could not be resumed: the workers aborted with `broken invariant`, and no output was written. That version could still finish it. It now [says what to do](resumed-match-aborts-on-an-older-count.md).
By the code, such a `fof`, or `pairs` on the sky, judges each pair in the last bit by the version that met it.
