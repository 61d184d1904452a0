# A SkyCoord whose distances had no unit was searched on the sky, and a Cartesian one raised AttributeError

**How it showed.** `ea.knn(SkyCoord(ra, dec, distance=numbers), k=1)` gave neighbours by angle: 1,746 of 2,000 were not those in
space.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The points were taken for positions only if `places.distance` was a length. A Cartesian SkyCoord has no such attribute.

**Fix.** The points are directions only if all distances are 1 without a unit, which is what astropy gives a direction.
Coordinates are read from the representations, whatever the SkyCoord's own is.

**Test.** `test_a_skycoord_with_distances_is_searched_in_space` in tests/python/test_notebook.py.

**Cost.** None.

**Independent check.** Eleven kinds of SkyCoord, in four frames, with and without distances, were taken for directions
or positions as they should be.
