# Two saved trees were searched in the first one's box

**How it showed.** `pairs a --reference b` counted 1,004, and `pairs b --reference a` 139.

**Found by** an independent check of the inputs.

**Cause.** The first recipe's box passed for the command's `--box`, and nothing was compared with it.

**Fix.** The recipes are compared with each other, and a recipe's box with the other input's header. That header may differ only if it is the very box that the recipe has overruled, as when the queries come from the tree's own file.

**Test.** `test_a_trees_box_must_agree_with_the_other_inputs` in tests/cluster/test_saved_spaces.py.

**Cost.** Such searches need `--box` or `--open`.
