# A tree of 0.2.0 took plain lengths in the unit of its box

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** A tree of points in Mpc with `--box 1000kpc` took a later radius in kpc.

**Cause.** 0.2.0 did not record whether the unit came with the box or from `--length-unit`.

**Fix.** If such a tree has both a box and a unit, the unit counts as the box's. Plain lengths are then refused where the points have another.

**Test.** `test_a_tree_of_0_2_0_does_not_pass_the_unit_of_its_box_on` in tests/python/test_assigned_containers.py.

**Cost.** An old tree that had both `--box` and `--length-unit` needs the latter again.
