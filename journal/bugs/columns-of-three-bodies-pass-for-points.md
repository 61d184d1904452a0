# The columns of three bodies passed for points

**How it showed.** `Dataset.to_array("column")` of three bodies with x, y, z and mass was searched as four points.

**Cause.** `_split` took the labels of N x 2 or N x 3 numbers for those of points, unless they were just the coordinates.

**Fix.** If two labels of the first axis, or half of them, are names of coordinates and the like, and the second axis could be the coordinates too, the array is refused. So is a list of named series of two or three numbers. The axis `variable` always has the columns.

**Test.** `test_labels_that_may_name_columns_or_points_are_refused` in tests/python/test_containers.py.

**Cost.** Points that are labelled a to z must be given as `values`.
