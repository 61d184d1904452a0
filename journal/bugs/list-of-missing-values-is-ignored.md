# A `missing_value` that listed two numbers was ignored

**How it showed.** With `missing_value = [-999, -888]`, as the CF conventions allow, -999 was taken for a coordinate. So were the packed integers of a file that netCDF wrote before 4.4.1.

**Cause.** An attribute counted only if it had one number, and packing only in a file with `_NCProperties`.

**Fix.** Each number of the list counts, and several are refused, as two differing attributes were. A dataset with dimensions attached, or with an `add_offset`, may be packed too.
A lone `scale_factor` elsewhere is left alone, since it may be the universe's.

**Test.** `test_lists_of_missing_values_and_older_packing_are_heeded` in tests/cluster/test_science.py.

**Cost.** Such a dataset must be saved with one missing value, or unpacked.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. In files that the netCDF library wrote, one missing value becomes NaN, and a list of two is refused, even if no value is missing. No file from before 4.4.1 was at hand.
