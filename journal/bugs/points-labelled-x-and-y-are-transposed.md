# Points with the labels a to z were transposed

**Found by** an independent check of recent fixes to the clients.

**How it showed.** A `DataArray` of 26 x 3 numbers had 3 results.

**Cause.** The first axis was taken for the columns whenever its labels included x, y and z.

**Fix.** An array that has the shape of points is transposed only if it comes from `Dataset.to_array`, or has no other labels.

**Test.** Since [a later fix](columns-of-three-bodies-pass-for-points.md), `test_points_whose_labels_name_no_columns_are_points` in tests/python/test_containers.py.

**Left as it is.** Named tuples of `x y depth` or `px py z` need `position`, as a table with those columns does. Nothing tells them from `x y weight` or `az el z`, which would be searched wrongly as three coordinates.
