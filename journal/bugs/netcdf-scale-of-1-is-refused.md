# A netCDF variable with a scale of 1 and an offset of 0 was refused

**How it showed.** `import` called such a variable packed. It had been read rightly before [an earlier fix](netcdf-fill-value-becomes-a-number.md).

**Cause.** Only the presence of `scale_factor` and `add_offset` was looked at.

**Fix.** Their values decide.

**Test.** `test_a_scale_of_1_and_an_offset_of_0_pack_nothing` in tests/cluster/test_science.py.

**Cost.** None.

**Found by** an independent check of that fix.

**Independent check.** The test fails without the fix. Files that the netCDF library wrote, in both of its HDF5 formats, are read with 1 and 0, and refused with a scale of 2 or an offset of 1.
