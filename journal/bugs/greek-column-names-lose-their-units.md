# A table in memory lost the units and masks of columns whose names are not ASCII

**How it showed.** `ea.knn` read radians in columns `α` and `δ` as degrees, and a masked integer in such a column became the weight -2^63.

**Found by** an independent check of the clients.

**Cause.** Python filed units and missing values under the real names, and the library looked them up under the names as it spells them, in ASCII.

**Fix.** The library also looks under the real name.

**Test.** `test_names_beyond_ascii_keep_their_units_and_masks` in `tests/python/test_notebook.py`.

**Cost.** None.

**Independent check.** The test fails without the fix. With two such names, [one's mask went to the other](mask-goes-to-another-column-of-the-same-spelling.md). Not mended: a column of such a name that `nbody` copies has its unit parsed from text, so `km/h` comes back with the Hubble parameter, as it does from a FITS table.
