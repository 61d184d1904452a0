# A table whose columns were in another order went into the wrong fields

**How it showed.** An array with the fields ra, dec and mass was assigned a table of mass, ra and dec. The mass became the right
ascension. h5py, which our page names as the model, matches by name.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Array.__setitem__` left the conversion to NumPy, which goes by position.

**Fix.** A value with the same names is matched by name, in nested records too, and also if it is one record or a list of them.
Other names still go by position. But if that would put one of the array's names in another place, in any case of letters, the
assignment raises `ValueError`.

**Test.** `fields_by_name` in tests/python/workers.py.

**Cost.** A program that relied on NumPy's rule to swap two fields gets h5py's.

**Independent check.** Record arrays, masked arrays, single records, astropy tables and their rows, and lists of field names were
all matched by name.
