# What astropy had masked in an unsigned column of FITS was used as a number

**How it showed.** `pairs --weight w` gave a masked row the weight 999999, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** By the standard, `TNULL` is the stored value, to which `TZERO` is added. astropy writes the value after that
addition, so the two never matched.

**Fix.** A `TNULL` is taken as astropy means it if it is astropy's default, or is too large to be a stored value. An
export writes that default as astropy does. A `TNULL` that fits either meaning is
[refused](own-fill-value-of-an-unsigned-column-becomes-a-number.md).

**Test.** `test_what_astropy_masks_in_an_unsigned_column_of_fits_is_missing` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The tests fail without the fix. Reading it found no fault beyond the small fill values, which are mended now.
