# What netCDF had masked was used as a number

**How it showed.** netCDF4 wrote a table with one masked row to a `.h5` file. `knn` took -999, or 9.97e36, for its
coordinates, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The attribute `_FillValue` was not read, and neither was netCDF's default.

**Fix.** `_FillValue`, `missing_value`, or else the default in a file that netCDF wrote, is an integer column's null
value, and NaN in a column of floats. A packed variable is refused, and so is one whose two attributes differ. The empty
dataset that netCDF makes for a dimension is no column. `valid_range` is not used.

**Test.** `test_what_netcdf_has_masked_is_missing` in tests/cluster/test_science.py.

**Cost.** An import stores NaN in place of such a float. Packed variables must be saved unpacked.

**Independent check.** A `_FillValue` of NaN, and a `missing_value` that is text or out of range, get no file refused. A variable with a `scale_factor` of 1 and an `add_offset` of 0 was [refused needlessly](netcdf-scale-of-1-is-refused.md).
The files were made with h5py.
