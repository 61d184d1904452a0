# ECSV's text of digits became numbers

**How it showed.** An ECSV file declares its column `tile` as `datatype: string`, with the values `0012`, `012` and `12E3`. `import` stores 12.0, 12.0 and 12000.0, and exits with 0. Two different names have become one, and the text can't be had back from the store.
In the same way a declared `bool` becomes text, and so does a declared `int64` of long ids if one of them is masked.

**Cause.** `datatype` was not read.

**Fix.** A declared kind comes before the evidence. Long integers beside a missing value stay int64, with a null value. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_ecsv_has_the_types_that_it_declares` in tests/python/test_text_tables.py.

**Cost.** Such columns change their type.

**Found by** an independent check of the readers of files.
