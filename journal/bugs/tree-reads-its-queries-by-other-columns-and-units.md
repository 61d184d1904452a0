# A tree read its queries by other columns and units

**How it showed.** With `tree = ea.Tree(table, units={"ra": "rad", "dec": "rad"})`, 999 of 1,000 rows did not find themselves in `tree.knn(table, k=1)`. `position` and `sky` did the same.

**Cause.** Those options describe only the tree's table, and a tree's searches don't print how they read the queries.

**Fix.** A tree's searches set `InputOptions::refuses_two_readings`. Queries that have the columns which the tree was told of, and would be read by other columns or in other units, are then refused until the call gives that option. The check is in `open_inputs`, and so also covers files, arrays and a reopened tree.

Handing the tree's options on was rejected. The manual said that they don't apply, so a program that searches a tree in radians with queries in degrees would have begun to answer wrongly.

**Test.** tests/python/test_containers.py: `test_a_tree_refuses_queries_with_two_readings`. The test after it guards what must not be refused.

**Cost.** Such a program must now give its queries' `units`, `position` or `sky`.

**Found by** an independent check of the Python package.
