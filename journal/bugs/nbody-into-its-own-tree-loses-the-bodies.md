# `nbody` into the saved tree that it started from destroyed the bodies

**How it showed.** With a job, `ea.nbody(job, "stars", output="stars")` took all its steps, dropped the tree, failed, and left zeros under its name.

**Found by** an independent check of the clients.

**Cause.** A run copies its input aside if the output replaces it. It compared the output's name with that of the tree's inner array.

**Fix.** A tree's table goes by the tree's name. So a snapshot that would replace it is refused too. Since [a later fix](interrupted-nbody-leaves-zeros-for-its-input.md), the tree stays until the output is whole.

**Test.** `test_nbody_may_replace_the_tree_that_it_started_from` in `tests/cluster/test_searches.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. With a worker killed, and with the launcher killed or interrupted and `--resume`, a run into its own tree gave the same bits as one from a plain array without faults.
