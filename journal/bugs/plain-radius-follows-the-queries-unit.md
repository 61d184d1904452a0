# A tree's match and neighbours took a plain radius in different units

**How it showed.** For queries in pc and a tree in kpc, `tree.match(queries, radius=0.2)` meant pc, and `tree.neighbours(radius=0.2)` kpc.

**Found by** an independent check of the inputs.

**Cause.** Plain lengths are in the unit of a call's points, which for `match` are the queries.

**Fix.** A `Tree` refuses plain lengths if its queries have another unit. `ea.match` and the command keep their rule, and print it.

**Test.** `test_a_plain_radius_is_refused_for_queries_in_another_unit_than_the_trees` in tests/python/test_in_process.py.

**Cost.** Such a call needs a unit on its radius.
