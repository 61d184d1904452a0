# What was left of weak pulls that nearly cancel was lost in float32

**How it showed.** A heavy body lay near the centre of a symmetric set of light ones, whose pulls were about 1e-40. `--accuracy` was missed by 3 to 35 times, with exit code 0.

**Cause.** [The check of weak pulls](pull-on-several-heavy-bodies-underflows-float32.md) added their magnitudes. The force is their sum as vectors, which may be far smaller.

**Fix.** If such a body's pulls are below 1.4e-31 in all, its force is compared with a fine walk in float64. It is refused if it misses both the accuracy and the rounding of those pulls. Pulls that cancel entirely still pass. No force changes.

**Test.** `SoIsWhatIsLeftOfPullsThatNearlyCancel` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Nearly a direct sum for each such body. Of 360 catalogues near the limit, two are now refused in which single bodies missed the accuracy but the rms met it.

**Found by** an independent check of that fix.

**Independent check.** `nbody` refuses the test's case, which 46f49e04 ran. Lattices, mirrored sets, lines and heaps, whose central pulls cancel, were run in five sets of units, bare and with the spline, and the lattice in a box too: this check refused none of 40.
Only refusals and times were judged, not forces. With 10,000 coincident bodies at the centre of as many others, the forces took 9 s in ordinary units, for 8 s before, and 15 s for 10 s near the limit, on a busy machine.
