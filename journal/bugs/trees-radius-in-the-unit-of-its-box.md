# A tree took a plain radius in the unit of its box

**How it showed.** `ea.Tree(points * u.kpc, box=1000 * u.pc).match(radius=0.2)` found none of 657 pairs, and `neighbours` none either. `ea.match` refuses those arguments.

**Found by** an independent check of `ea.Tree`, before its release.

**Cause.** A tree keeps the unit of its options for later searches. The check that all lengths have units, or none, saw one call at a time.

**Fix.** A `Tree` whose `box` was given with a unit refuses a plain radius.

**Test.** `test_a_plain_radius_is_not_taken_in_the_unit_of_the_box` in tests/python/test_in_process.py.

**Cost.** It refuses even if the two units are the same, as the calls do. A saved tree that is opened by name keeps the rule in `help(ea.tree)`.
