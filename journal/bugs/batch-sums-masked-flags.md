# A batch summed masked flags

**How it showed.** `batch.sum` of a masked column of booleans counted the masked ones.

**Cause.** A type with no value to spare keeps its mask in a column `NAME.mask`, which the tree did not apply.

**Fix.** That of [the nulls](tree-sums-the-nulls-of-a-column.md).

**Test.** tests/python/test_containers.py: `test_every_kind_of_tree_leaves_masked_values_out_of_a_sum`.

**Cost.** Nothing beyond the other fix's.

**Found by** an independent check of the Python package.
