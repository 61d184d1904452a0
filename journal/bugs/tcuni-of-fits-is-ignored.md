# The TCUNIn of FITS was ignored

**How it showed.** Angles with `TCUNI1 = 'rad'` and no `TUNIT1` were read as degrees.

**Found by** reading the code.

**Cause.** Only `TUNITn` was read.

**Fix.** `TCUNIn` stands in for it. If `TCRVLn`, `TCRPXn` or `TCDLTn` say that the column must be converted first, its unit is `pixel`, which is refused for an angle.

**Test.** `test_tcuni_of_fits_is_a_unit_unless_the_column_has_pixels` in tests/cluster/test_descriptions.py.

**Cost.** None.
