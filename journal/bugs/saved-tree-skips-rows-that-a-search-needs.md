# A saved tree left out points for a missing mass, velocity or weight that the search did not use

**How it showed.** With NaN in 30% of the masses, `pairs` counted 3,328 pairs in a tree that was saved with
`--skip-bad`, and 6,729 in its file. `fof --skip-bad` also dropped such points from its groups.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `tree` and `fof` read velocities and masses, and a bad one spoiled the row. A command that reads fewer
columns took the tree as it was.

**Fix.** With `--skip-bad`, `tree` and `fof` keep such a row, with NaN for what is unknown, so they have the same points
as any search of the file. A tree with a column of weights that has left out rows is used only for counts with those
weights. Other commands build their own, as they do for a tree of an older version that has left out rows.

**Test.** `test_a_saved_tree_gives_the_answers_of_its_file_if_rows_lack_what_a_search_does_not_use` in
tests/cluster/test_searches.py.

**Cost.** A group with a member of unknown velocity has NaN for its velocity, and one with a member of unknown mass also
for its mass and centre. `--mass 1` gives plain centres. The tree's recipe has a new field; older recipes are still
read.

**Independent check.** Trees of both versions, with missing masses and weights, gave the counts of their file.
