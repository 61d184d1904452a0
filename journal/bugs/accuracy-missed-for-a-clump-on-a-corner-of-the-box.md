# A heavy clump on a corner of the box spoiled the forces near its faces

**How it showed.** Random hard catalogues missed `--accuracy` by up to 1.6 times, at a few points near the middle of a face. A finer tolerance changed nothing.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The field of the far images is a polynomial, whose degree had been fitted to boxes with mass everywhere. With all mass on a corner it converges
far more slowly: degree 13 was off by 3e-5 of the mean density times the side, where 1e-7 was assumed.

**Fix.** The degree is that of this worst case: 13 in place of 9 at the default accuracy, and at most 19 in place of 13. The walks that
measure the error always use the highest.

**Test.** `FarImagesOfAClumpOnACorner` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Clustered boxes take longer: see [gravity-measured.md](../gravity-measured.md#what-it-costs).

**Independent check.** Clumps on a corner, of 1e-12 of the box and wider, met the accuracy against Ewald's sums in NumPy. One of 1e-14 missed it 7 times over,
for [another cause](accuracy-missed-for-a-close-pair-across-a-face.md).
