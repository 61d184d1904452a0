# Rows with names were searched without them

**Found by** an independent check of the inputs.

**How it showed.** A list of named tuples or of pandas' rows with `ra` and `dec` was searched as a plane. So was one row of a `DataArray`, or one with the labels `RAJ2000` and `DEJ2000`. The `Index` of `itertuples` became a coordinate.

**Cause.** Only a single named tuple or Series, and two sets of labels, were read by name. All else went through `np.asarray`.

**Fix.** `table_of_rows` in python/epocharray/_labels.py makes columns of one such row or of many. One rule says when names count, also for a `DataArray`: if there are more than three, if the call names one, or if one is that of an axis, an angle, an id or a mass.

**Test.** `test_rows_with_names_are_read_as_their_table` in tests/python/test_containers.py.

**Cost.** Rows such as `(x, y, height)` or `(lon, lat)` now need `position` or `sky`, as a table with those columns does.

**Not chosen.** Letting all names count would refuse `(a, b, c)` and `(x_kpc, y_kpc, z_kpc)`, which were read rightly.
