# Slices and copies dropped the box, the units and G

**How it showed.** Rows of an opened array, `np.copy(bodies)` and `drop_fields(bodies, ...)` were searched in open space, or in degrees. `np.concatenate` dropped whatever its parts differed in.

**Found by** reading the code.

**Cause.** Only a whole saved array, and only `np.concatenate`, passed the header on.

**Fix.** Rows of an array with a header take it along. Any function of NumPy that makes records of such records keeps what they agree on, and marks the rest, which is then refused when it is used.
`np.array` and `np.asarray` ask no subclass, and still give the numbers alone.

**Test.** Several routes of tests/python/test_one_answer.py, and `test_joined_rows_that_disagree_are_refused`, `test_renamed_fields_keep_their_units`, `test_rows_of_a_plain_array_keep_its_box_but_arithmetic_does_not` in tests/python/test_containers.py.

**Cost.** Those rows are a subclass of `ndarray`, whose indexing runs in Python. Arrays without a header are as before.
