# Points that were changed in place in two ways were misjudged

**Found by** an independent check of the [earlier fix](rows-that-are-scaled-in-place-keep-the-old-box.md).

**How it showed.**

- Points that were wrapped or turned, and also scaled, kept their old unit.
- `ra` and `dec` that were converted to radians were searched as degrees.
- Swapped axes kept the sides of an oblong box in their old order.
- Points that were shifted and sorted were refused.
- A shuffle took 5 to 10 ms for each row.
- `np.flip`, `np.roll`, `np.insert`, `np.repeat` and `np.tile` lost the box of N x 3 rows.

**Cause.** A unit was doubted only on proof of a scaling, and only for positions. An axis's old values were sought in all axes, and anew at each index. The list of NumPy's functions that keep rows was short.

**Fix.** The burden of proof is reversed. A unit survives only if the sample shows a shift, wrap, mirror or other order, an unchanged axis, or distances that agree to a tenth, or if the points still fill their box to 1%. The last keeps the box too. x, y and z are judged together, and angles count. The verdict is kept until the sample changes. What NumPy makes of the rows in the same shape is judged as a change in place.

**Test.** `test_what_points_keep_after_several_changes_in_place` and the three after it in tests/python/test_containers.py.

**Cost.** Whoever replaces positions in place with unrelated ones must give `units`. So must whoever both shifts and sorts points that fill no box: a sample can't tell that from a scaling.

**What can't be fixed.** `Generator.choice` and `permutation` call `np.asarray`, which asks a subclass nothing. Index the rows with their result for `len(rows)`.
