# A FITS output turned microkelvins into kelvins

**How it showed.** `nbody` kept a column of unyt's or pint's in `µK`. In a FITS output its unit was `K`, and `°C` became `C`.

**Cause.** CFITSIO puts blanks in place of bytes beyond ASCII.

**Fix.** `µ` is written as `u`, and `°C` as `deg_C`. Any other such byte becomes `_`, so that the unit is unknown instead of wrong.

**Test.** `test_a_unit_beyond_ascii_becomes_no_other_in_fits` in tests/python/test_libraries.py.

**Found by** an independent check.
