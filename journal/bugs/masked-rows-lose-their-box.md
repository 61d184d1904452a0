# Masked rows lost their box

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** `np.ma.masked_invalid(stored[:])` of an N x 3 array was searched in open space.

**Cause.** `Bodies.__array_finalize__` can't tell a copy from a product, and so kept a header only for records.

**Fix.** An array of the same shape and type now gets the header, with the source's [sample](rows-that-are-scaled-a-little-keep-the-old-box.md), which shows a product later.

**Test.** `test_masked_points_keep_their_box_and_their_products_do_not` in tests/python/test_containers.py.

**Cost.** A product or a cut of such a masked array needs `box` or `open=True`, since `numpy.ma` hands the header on to both.
