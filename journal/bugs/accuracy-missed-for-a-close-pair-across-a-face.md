# `--accuracy` was missed for an unsoftened pair that lies very close on either side of a face of the box

**How it showed.** Two bodies 1e-15 of the box apart, one at each end of an axis, attracted with an error of several percent, with exit code 0.
A thousand such pairs among other bodies missed the accuracy 17 times over.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The distance to an image went through a number as large as the box, which rounds it to 1e-16 of the side.
The walks that measure the error rounded in the same way, and so saw nothing.

**Fix.** `toward_image` shifts whichever of the two lies at the far end, which is exact. The walks, the vector kernels and the mesh's sums in float64 all use it.
A position outside the box is still rounded when it is wrapped into it, and the forces are those of the wrapped positions.

**Test.** `AClosePairAcrossAFace` in tests/unit/trees/gravity/accuracy_test.cc, with multipoles and with a mesh.

**Cost.** Forces in a box may differ from earlier versions' in their last bits. A few more operations for each cell of a walk, which were not timed.

**Independent check.** `nbody --forces` ran on about 70 pairs across faces, edges and a corner, 1e-15 to 1e-8 of the side apart, in three boxes, alone
and among 3,000 bodies. No pair's error was above 6e-8.
