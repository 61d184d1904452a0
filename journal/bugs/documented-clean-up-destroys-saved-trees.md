# `drop '_*'`, which the documents give to clean up, destroyed every saved tree

**How it showed.** After it, `ls` still showed the tree, and its `export` wrote 0 rows with exit code 0. The tree had held the only copy of its table.

**Found by** an independent check of the clients.

**Cause.** A tree's arrays are named `_tree[NAME].*`, so the pattern matched them. The empty array that stands for the tree then passed for an empty table.

**Fix.** `drop` takes a tree's arrays only with their tree. A tree whose table is gone all the same is refused by name.

**Test.** `test_the_arrays_of_a_saved_tree_are_dropped_only_with_it` in `tests/cluster/test_searches.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. After `drop '_*'`, `nbody` still ran on the tree. `'_tree*'`, `'_tree[T].*'` and a part's name beside the tree's were refused, and the tree stayed.
