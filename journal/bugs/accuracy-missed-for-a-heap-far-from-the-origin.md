# `--accuracy` did not hold for points a few steps of float64 apart

**How it showed.** A softened heap of points 1e-13 across, at a distance of 100 from the origin, missed the accuracy by up to 120 times. So did close points 1e6 from the origin, by up to 34 times.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The centre of a cell is rounded to float64, which was a large part of its distance. The walks that measure the error took the same cells.
And a cell one step wide could get a radius of 0, since its box's centre rounded to a face.

**Fix.** Walks open a cell if that rounding would show, and so does the sum of a near field in float64. A point within the softening of such a heap is left to walks.

**Test.** `ASoftenedHeapFarFromTheOrigin` and `ASoftenedSeriesThatEndsInCoincidentPoints` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Such a heap was summed directly, in a time that grew with the square of its points, until [a later fix](heap-is-summed-directly.md).

**Independent check.** The tests fail without the fix, and pass with Clang and AddressSanitizer. The cost is real: 10,000 bodies within 1e-13 took 3 s, and 40,000, which had taken 0.05 s, were stopped after 40.
The same heap among as many other bodies, a heap of 1e-9, and clusters 1e8 and 1e9 from the origin took as long as before. Coincident points with a tiny softening, far from the origin, now take a walk each:
20,000 of them among 20,000 others took 1.6 s in place of 0.04.
