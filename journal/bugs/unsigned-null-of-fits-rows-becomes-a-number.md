# The null of an unsigned column of FITS rows counted as a number

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** A masked weight counted as 16959.

**Cause.** astropy writes such a TNULL with its offset, which only the reader of files knew.

**Fix.** Python follows the same rule.

**Test.** `test_an_unsigned_null_of_fits_is_no_weight` in tests/python/test_assigned_containers.py.

**Cost.** None.
