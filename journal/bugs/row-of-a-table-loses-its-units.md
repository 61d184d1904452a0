# A row of a table lost its units

**How it showed.** `ea.knn(stars[20], reference=stars)` read the row's radians as degrees. A row of `astropy.io.fits`, or a list of such rows, lost its names too.

**Cause.** The table of one row was made from the row's values, which are bare numbers.

**Fix.** `_table_of_row` takes the row from its own table: by `table` for astropy's `Row`, by `array` for a row of FITS, and by `base` for a row of `nbody`'s bodies. A named tuple is read by its names, unless it is two or three numbers whose names say nothing. A row of bodies that was copied or pickled is a bare `numpy.void`, and has no units.

**Test.** tests/python/test_containers.py: `test_a_row_keeps_its_names_and_units` and the three tests after it.

**Cost.** A named tuple with the fields `ra` and `dec` is now a direction, and no longer a point in a plane.

**Found by** an independent check of the Python package.
