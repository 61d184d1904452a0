# `--accuracy` did not hold for a body whose pulls cancel

**How it showed.** A body near the centre of a symmetric shape could have a force that was all error, and that one body
broke the rms. The documents had made this an exception. Of 3,000 such catalogues, 490 missed.

**Cause.** Three things. The walks that redo such a body stopped refining at 1e-4 of the pulls. They took cells whole
whose float32 mass alone was off by more than the force. And at an accuracy of 0.1 the first error could be so large
that the body did not seem weak at all.

**Fix.** The walks refine down to the rounding of float64, and open each cell whose own rounding would show. The
solver's tolerance no longer grows beyond that for an accuracy of 0.02. What remains is 1e-14 of the pulls, which a
direct sum in float64 has too.

**Test.** `Balanced` in tests/unit/trees/gravity/accuracy_test.cc, and the catalogue `balanced` in
tests/outside/tools/test_answers.py.

**Cost.** A body at an exact centre of symmetry costs two or more direct sums over all bodies, in one thread, in each
step until the symmetry is broken. An `--accuracy` above 0.02 is no faster than 0.02. Periodic boxes keep their floor.
