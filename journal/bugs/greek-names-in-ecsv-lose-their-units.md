# Columns with Greek names lost their units

**How it showed.** astropy saves a table with the columns `α` and `δ`, in radians, as ECSV or as HDF5 with `serialize_meta`. `knn --sky α,δ` reads them as degrees, says that "the table doesn't say", and exits with 0. Its distances are 57 times too small.

**Cause.** YAML was read by searches in its text, which undid no escapes or quotes.

**Fix.** yaml-cpp reads it. A column of ECSV that its header lacks is refused. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_any_name_keeps_its_unit` in tests/python/test_text_tables.py.

**Cost.** One more library to install.

**Found by** an independent check of the readers of files.
