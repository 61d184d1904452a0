# NumPy gave other answers for the rows of an array with units

**How it showed.** `recfunctions.join_by(..., defaults={"gas": 0.0}).filled()` had 1e20 in place of the default, and `x[:1].squeeze()` raised a `RuntimeError`.

**Found by** an independent check of that fix, before its release.

**Cause.** [Such rows had become a subclass](slices-and-copies-drop-the-header.md). It made a masked result anew without its fill value, and gave `squeeze` a scalar. It also kept a Quantity, a matrix or a masked array on the right from deciding.

**Fix.** NumPy's functions and operators get plain arrays, and the header is put on their result afterwards. A column's unit is compared only among the parts that have that column.

**Test.** tests/python/test_described_rows.py compares some 150 functions, methods and operators with and without a header.

**Cost.** A call in Python for each such operation.
