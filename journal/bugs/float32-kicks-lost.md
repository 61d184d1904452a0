# `nbody` lost kicks that were small beside the velocity

**How it showed.** In 1,000 short steps a fast, distant body felt no gravity at all. There was no warning.

**Found by** trying the product as its users would.

**Cause.** Velocities were rounded to float32 when they were read, after each kick and when they were written. A kick of less than half the last bit changed nothing.

**Fix.** Velocities are float64 from the input to the output, and in the drift. What a point's float32 lacks lies in the bytes for results, which `nbody`
did not use (trees/remainders.h).

**Test.** tests/cluster/test_small_kicks.py and tests/unit/trees/remainders_test.cc.

**Cost.** 7% more bytes written in an ordinary run, and 27% at worst: see [small-kicks.md](../small-kicks.md).
