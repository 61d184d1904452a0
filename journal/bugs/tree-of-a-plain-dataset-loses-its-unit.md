# A tree of a plain dataset lost its unit

**How it showed.** `ea.Tree("in.h5:stars/position")` compared stars in kpc with queries in Mpc as bare numbers.

**Cause.** A store's header gives the one column of a plain array no name, and Python calls it `position`.

**Fix.** `_tables.stored_header` renames those entries, wherever Python reads a store's header.

**Test.** tests/python/test_containers.py: `test_a_plain_array_keeps_its_unit`.

**Cost.** None.

**Found by** an independent check of the Python package.
