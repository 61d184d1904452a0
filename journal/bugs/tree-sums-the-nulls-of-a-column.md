# A tree summed the nulls of a column

**How it showed.** `batch.sum` of a masked column of integers gave 384 for a table in memory, 415,999,968 for its FITS file, and -893,353,197,184 in a job.

**Cause.** `Tree._columns_of` handed out the stored numbers, without the column's null.

**Fix.** `_tables.masked_rows` masks by the null and by the column `NAME.mask`, with the code that `for_user` uses. Files and stores keep a masked float as NaN, so NaN is masked too, in every kind of tree.

**Test.** tests/python/test_containers.py: `test_every_kind_of_tree_leaves_masked_values_out_of_a_sum`.

**Cost.** One more pass over a batch's values. A NaN that was not masked used to make its sum NaN, and is now left out.

**Found by** an independent check of the Python package.
