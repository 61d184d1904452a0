# `match` did not order equal distances by reference row

**How it showed.** On a grid of spacing 0.1, 755 of 29,292 pairs followed a pair with the same row, the same distance
and a higher reference row.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The pairs were sorted by their squared distance, and different squares can have the same root, or the same
angle on the sky.

**Fix.** A match is stored with the distance that will be written, and is sorted by that.

**Test.** `test_matches_of_equal_distance_are_in_the_order_of_their_references` in tests/cluster/test_searches.py.

**Cost.** In C++, `Match` has `distance` in place of `squared_distance`. A `match` that an older version stopped after
it had begun to store pairs can't be resumed.

**Independent check.** A `match` that the older version began was resumed rightly or refused. On shuffled grids the
order was right in space, with `--length-unit`, and on the sky.
