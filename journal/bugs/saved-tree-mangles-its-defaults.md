# A saved tree forgot or changed the units and the box that it was given

**How it showed.** A later `--units` for one column dropped the saved units of all others, so radians were read as
degrees. A later correction of the positions' unit converted the saved box, but not the points. `--length-unit` was
forgotten.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The saved list of units was taken only if none was given. The box was converted from the unit that the points
had when the tree was built. The recipe had no place for `--length-unit`.

**Fix.** The two lists are merged, and compared by what they mean for each column. A box that was given without a unit
stays in the unit of the tree's columns, however that is corrected. The recipe keeps `--length-unit`. Two trees that
differ in it are refused until the command gives its own.

**Test.** `test_what_a_tree_was_given_stays_the_default_beside_later_options` in tests/cluster/test_searches.py.

**Cost.** The recipe has a new field; older recipes are still read. In Python, a `box` with a unit is passed as
`--length-unit`, so later plain lengths for that tree are in that unit.

**Independent check.** Trees with a box, with and without `--length-unit`, gave the counts of their file under later
units. A tree of the older version has no record of `--length-unit`, so its box always follows a correction of the
positions' unit; give `--box` again.
