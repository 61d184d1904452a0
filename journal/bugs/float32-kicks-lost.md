# `nbody` lost kicks that were small beside the velocity

**How it showed.** In 1,000 short steps a fast, distant body felt no gravity at all. There was no warning.

**Found by** trying the product as its users would.

**Cause.** Velocities were rounded to float32 when they were read, after each kick and when they were written. A kick of less than half the last bit changed nothing.

**Fix.** Velocities are float64 from the input to the output, and in the drift. What a point's float32 lacks lies in the bytes for results, which `nbody`
did not use (trees/remainders.h).

**Test.** tests/cluster/test_small_kicks.py and tests/unit/trees/remainders_test.cc.

**Cost.** 7% more bytes written in an ordinary run, and 27% at worst: see [small-kicks.md](../small-kicks.md).

**Independent check.** It found that `gravity::Simulation` [overwrote its caller's results](simulation-overwrites-its-points-results.md). `nbody` held.
120,000 tracers around three masses agreed with a NumPy leapfrog to 1e-5 of their kicks: with tiny kicks over 19 steps, with full sorts, and with kicks far larger than the velocities.
Columns named `user` and `neighbour_checksum` in a file, an array or a saved tree came back as they were. Twenty runs that were killed or interrupted and then resumed
gave the bits of an unbroken one. So did a million bodies with all 90 bits in a `--disk` of 228 bytes a body, and, after a clear error and a resume with more, in 200 and 170.
Twenty runs that 0.1.0 had stopped resumed to within the rounding of float32. Several hosts were not tried.
