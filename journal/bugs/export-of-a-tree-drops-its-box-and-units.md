# The export of a saved tree lacked its box and units

**How it showed.** A tree with `--units ra=rad,dec=rad` or `--box` gave other answers than the file that `export` made of it.

**Found by** reading the code.

**Cause.** Those were only in the tree's recipe, and `export` read only its table.

**Fix.** `described_by` puts them into the exported columns and header, from a store or a checkpoint. If a unit was corrected, the header's other numbers follow it and G is dropped, as in a command on the tree.

**Test.** `test_the_export_of_a_tree_gives_the_trees_answers` in tests/cluster/test_saved_spaces.py.

**Cost.** None. The choice of columns still has no place in a file.
