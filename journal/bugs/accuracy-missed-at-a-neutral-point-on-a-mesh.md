# In a box, `--accuracy` did not hold between heavy bodies

**How it showed.** A lattice of 1,000 to 2,000 bodies with a few heavy ones, or a ring of them, missed the accuracy by up to 24 times. Nearly all of the error lay in a few
bodies at which the heavy ones' pulls cancel.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A mesh errs by a share of the pull of nearby lumps. Multipoles redo a point whose force is far below their estimate, but the mesh had only its sample of 256.

**Fix.** The third differences of the mesh's potential tell how hard nearby lumps pull. A point that feels under a tenth of that is left to walks. If a call has over 128 such
points, a sample of them decides: the nodes of a plane wave have thousands, on which the mesh is right.
Comparing a point with the median of its neighbours failed, since they may be weak too. So did giving up after four points that needed no mending, since the weakest are often exact by symmetry.

**Test.** `ANeutralPointBetweenTwoHeavyBodiesOnAMesh` and `APlaneWaveIsLeftToTheMesh` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Up to about one point in 8,000 of a random or disturbed box takes a walk. On 100,000 points in one thread, that made the forces take up to 2.5 times as long, partly for making the far images.
A nearly perfect lattice takes none. Not measured: many machines, where a walk waits for distant blocks.

**Independent check.** The test fails without the fix, and passes with Clang and AddressSanitizer. 1,951 lattices with heavy pairs, crosses, shells and massless tracers were compared with Ewald's sum, body by body.
So were 1,085 plane waves with a heavy pair on a node, where the sample of neutral points might overlook it. None missed, but the worst came to 0.95 of the accuracy, and the test for lumps remains a rule of thumb.
Boxes of 40,000 and 300,000 bodies, some heavy and some massless, gave the bits of a clean run after a killed worker and after `--resume`. Runs that the code before the fix had begun were resumed,
and their forces agreed with a clean run's within the accuracy.
