# Edges on the sky within 1e-6 degrees of 180 were refused

**How it showed.** `pairs` said "the edges must ascend from 0 or more, but 2 is followed by 2", of edges that did
ascend.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Angles become chords, and all of these round to 2. Two close edges could also round to one in a change of
units.

**Fix.** An edge that has rounded to the one before it leaves an empty bin. docs/searches.md says how finely such
angles are resolved.

**Test.** `test_edges_on_the_sky_may_come_close_to_180_degrees` in tests/python/test_notebook.py.

**Cost.** None.

**Independent check.** Up to 10,000 edges close to 180 degrees, and edges beyond it. None was refused, but the first form of this fix
[put pairs into wrong bins](crowded-sky-edges-shift-their-bins.md).
