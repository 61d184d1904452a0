# A reopened tree took plain lengths in the unit of its box

**How it showed.** A tree of points in Mpc with `box=1000 * u.kpc` found 0 of 1,314 neighbours within 0.2.

**Found by** an independent check of the inputs.

**Cause.** The recipe could not tell the box's own unit from a `--length-unit`. The [earlier fix](trees-radius-in-the-unit-of-its-box.md) was in Python, and knew only its own object and the radius.

**Fix.** The recipe records that its unit was only implied. Every command then refuses plain lengths, if the points have another unit. That deletes `Tree._box_has_unit`.
To take them in the points' unit would silently change the answers of those who followed `help(ea.tree)`.

**Test.** `test_the_unit_of_a_trees_box_is_not_that_of_later_lengths` in tests/cluster/test_saved_spaces.py. `test_a_plain_radius_is_not_taken_in_the_unit_of_the_box` now expects a `UsageError` in place of a `TypeError`, and covers `box` too.

**Cost.** One more field in a recipe. A tree that 0.2.0 has saved lacks it, and keeps the old rule.
