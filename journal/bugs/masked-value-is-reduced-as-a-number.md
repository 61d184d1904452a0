# A masked value was reduced as the number under its mask

**How it showed.** `phase.min("brightest", magnitudes.min())` gave 0 in place of 12, because all magnitudes of one slice were masked. An array that was masked in part added its -999.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The conversion to numbers dropped the mask.

**Fix.** A value that is wholly masked contributes nothing. One that is masked in part gets UsageError, which names `.filled()`.

**Test.** `test_a_masked_value_is_not_reduced_as_a_number` in tests/python/test_python.py.

**Cost.** A name that got only masked values is absent from the results. An assignment and `add` still take the numbers under a mask, as NumPy's do.

**Independent check.** The test fails without the fix. Astropy's `Masked` and `MaskedColumn` are treated alike, and quantities and empty arrays as before. But a list of masked arrays still added its -999,
and a tuple of masked numbers gave NaN. The masks of a list's or tuple's own elements now count, and the test has both.

**Independent check.** A masked array in a list of lists still added its -999. Masks now count at any depth, and the test has that case. Lists of Astropy's masked values are heeded too, and lists without
a mask give what they gave. Looking for masks makes the reduction of a long Python list several times slower, but not that of an array.
