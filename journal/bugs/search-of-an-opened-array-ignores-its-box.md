# A search of an opened array ignored its box

**How it showed.** `ea.pairs(ea.open("store")["dark"], ...)` counted the pairs of a periodic snapshot in open space.

**Cause.** A `SavedArray` was taken for a structured array, and its attribute `NAME:header` was never read.

**Fix.** `_tables.of_saved` reads the rows with their header, for all calls and for a tree of a file. A plain `SavedArray` that is one column of a dict, or a `mass`, keeps its unit and null too. A slice of one is a plain NumPy array, and has no header.

**Test.** tests/python/test_containers.py: `test_an_opened_array_keeps_its_box` and `test_a_plain_array_keeps_its_unit`.

**Cost.** None.

**Found by** an independent check of the Python package.
