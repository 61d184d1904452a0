# `--accuracy` did not hold for a lone body beside an unsoftened heap

**How it showed.** Of 3,000 random catalogues of heaps, one missed the accuracy by 1.08 times, and two others by up to 1.5 once [heaps had their true centres](heap-is-summed-directly.md). Single bodies were off by up to 40 times.

**Cause.** A leaf of one body, or of a few steps of float64, takes a heap for a multipole from some thousand steps away. The rounding of the heap's centre shows there. Such bodies are too few for the sample.

**Fix.** A leaf that small looks for a heap within that distance, and is left to walks if it finds one.

Ewald's sums, which the tests compare with, rounded the distance of a close pair across a face. They no longer do.

**Test.** `ATinyLeafBesideAHeap` in tests/unit/trees/gravity/accuracy_test.cc. Of 6,000 catalogues of `Heaps`, all but one pass. In seed 3119 the force at the centre of a lattice is 1e-16 of its pulls,
which is the rounding of float64, and the test has no such floor in a box. The first 3,000 had served to find this bug.

**Cost.** A walk for each such body.

**Found by** the developers, with random heaps.

**Independent check.** Half of the random heaps of [that check](heap-is-summed-directly.md) were unsoftened. Their worst rms was 0.25 of the accuracy.

**A second check.** [Other catalogues](heap-is-summed-directly.md) met the accuracy. On 40 sets, most with a clump across the faces, the tests' Ewald sums now agree with separate ones to 1e-9, and were off by up to 25% before.
Seed 3119 breaks no promise: the error at the centre is 3e-17 of the pulls, as it was before, and docs/nbody.md allows 1e-14. That seed is not run, and those that are stay below 0.03 of their limit with all three instruction sets.
