# Rows that were converted in place were folded into their old box

**How it showed.** After `rows["Coordinates"] *= 1000`, distances of 20 and 281 came out as 1.

**Found by** an independent check of the fixes for tables, before their release.

**Cause.** Stored rows now have their header, and an array can't tell what an assignment means.

**Fix.** An array's box is refused if most of its coordinates are beyond twice the box. To drop the box at every assignment would lose it for those who only shift their points.
A conversion to a larger unit can't be told from a small clump, and keeps the old box and unit.

**Test.** `test_rows_that_were_scaled_in_place_are_not_folded_into_their_old_box` in tests/python/test_containers.py.

**Cost.** Points in memory that really lie so far out need `box`.
