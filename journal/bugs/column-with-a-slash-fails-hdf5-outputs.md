# A column such as `[Fe/H]` made every HDF5 output fail

**How it showed.** `export` and `nbody -o x.h5` ended with "component not found". So did Python's `nbody`, whose result goes through such a file.

**Cause.** HDF5 took the name for a path.

**Fix.** The dataset has `_` for each slash, and the true name in an attribute, which the reader heeds.

**Test.** `test_a_name_with_a_slash_goes_through_hdf5` in tests/cluster/test_science.py.

**Cost.** Other programs see `[Fe_H]`.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. The names `/`, `_`, `/a` and `a/b/` come back from one file, and Python's `nbody` returns `[Fe/H]`. A column named `.` is refused.
