# In a masked column of integers, a real 255 was taken for missing, and other masks were lost

**How it showed.** A weight of 255 in a masked `uint8` column was left out with the masked one: 0 for 765. Masked booleans and text came back from `nbody` as values, and masked integers without their unit.

**Found by** an independent check of the clients.

**Cause.** The type's extreme always stood for a masked element, and columns of other kinds had nothing that could.

**Fix.** If the column has that value, or its type has none, the mask travels as a column `NAME.mask`, as in astropy's files. A `QTable` that is returned has it as a mask again.

**Test.** `test_a_mask_takes_no_value_of_its_column_and_comes_back` in `tests/python/test_notebook.py`.

**Cost.** An output file, or a structured array, then has that further column.

**Independent check.** The test fails without the fix. Masked positions and masses of `uint8` with a real 255, a `uint64` near its limit, a masked structured array, a masked Quantity, and `keep` of such a column were all right. A mask could [go to another column](mask-goes-to-another-column-of-the-same-spelling.md) if the names were not ASCII.
