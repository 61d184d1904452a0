# An export from the one host that is left wrote a saved tree as 0 rows

**How it showed.** `ls` showed a tree of 1,000 points there, and `export` wrote an empty file, with exit code 0.

**Found by** two independent checks, of the clients and of the operator's tools.

**Cause.** Without a ledger, `export` read the empty array that stands for the tree, and not the tree's table.

**Fix.** It looks the table up, as a job does.

**Test.** `test_a_saved_tree_is_exported_from_disks_without_a_ledger` in `tests/cluster/test_searches.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. A store whose job was killed while it replaced a tree, and whose ledger was then removed, gave the tree's table bit for bit.
