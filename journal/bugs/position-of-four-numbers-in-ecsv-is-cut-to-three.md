# A position of four numbers was cut to three

**How it showed.** A table has a `position` of four numbers: t, x, y and z. From FITS, `knn` refuses it: "a position takes 3 numbers, but 'position' holds 4". From ECSV it takes t, x and y, exits with 0, and gives 5 for points that are 13 apart. Its first line names the three columns, but not the fourth.

**Cause.** The usual names listed `NAME_0` to `NAME_2`, with no look at `NAME_3`.

**Fix.** Such a choice stands for all parts of the vector, so the check of their number refuses it as it does in FITS. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_a_vector_in_text_has_all_its_parts` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the readers of files.
