# `--accuracy` did not hold if masses differ by 1e12 or more

**How it showed.** A star among dust of 1e-18 of its mass had a force that was all error, and the rms missed by 88 times. Close pairs of such grains among heavy bodies lost their pull on each other, and missed by 49 times.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The dust's pull fell below the solver's least tolerance, and then below float32. The walks' floor was 1e-14 of what the outermost body feels, far more than the star does.
And whether a neighbour was lost in the rounding was judged by the mass of its whole group.

**Fix.** A point whose force is too faint for float32 is left to walks. Their floor is 1e-14 of the pulls on that very point, as the documents say. A group's lightest point counts for the rounding.

**Test.** `AStarAmongDustOfAlmostNoMass` and `CloseAndLightPairsAmongHeavyBodies` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** A body that feels no force at all now takes a walk. 200,000 bodies that all have no mass took 2.4 s in place of 0.12. Ordinary sets of that size in open space gave the same bits.

**Independent check.** The tests fail without the fix, and pass with Clang and AddressSanitizer. A million massless tracers around a star took 0.3 s, and a million bodies that all have no mass took 9 s, so the time is not quadratic.
NaN and infinite positions, masses and velocities are refused with their row.
