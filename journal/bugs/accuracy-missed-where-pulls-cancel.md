# `--accuracy` did not hold for a body whose pulls cancel

**How it showed.** A body near the centre of a symmetric shape could have a force that was all error, and that one body
broke the rms. The documents had made this an exception. Of 3,000 such catalogues, 490 missed.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The walks that redo such a body stopped refining at 1e-4 of the pulls. They took cells whole whose float32
mass or centre was off by more than the force, and had the spline's constants only as float32. And not every such body
was redone: at a coarse accuracy its error could hide that it was weak, and a lone body was compared with a fiftieth of
its estimate.

**Fix.** The walks refine down to the rounding of float64, open each cell whose own rounding would show, and have exact
constants. A lone body is compared with its whole estimate. Above an accuracy of 0.003 the solver's aim grows only
slowly. What remains is 1e-14 of the pulls, which a direct sum in float64 has too.

**Test.** `Balanced` in tests/unit/trees/gravity/accuracy_test.cc, and the catalogue `balanced` in
tests/outside/tools/test_answers.py.

**Cost.** A body at an exact centre of symmetry costs two or more direct sums over all bodies, in one thread, in each
step until the symmetry is broken. An `--accuracy` of 0.1 is only as fast as 0.006 was. The main job's step on 2 million
points gave the same bits. Periodic boxes keep their floor.

**Independent check.** 700 new catalogues of up to 14,000 bodies went through the command, at accuracies of 0.1 to 1e-5, against direct sums on all bodies: hollow
shells, neutral points, rings, stacks, heavy central bodies, close pairs and clouds of tracers. None missed; before the fix, 16 of 85 did. All were in open space,
with Plummer's kernel.
