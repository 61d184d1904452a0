# A `gravity::Simulation` of one's own lost tiny kicks

**How it showed.** Two unit masses, a unit apart, both moved at 1000. After 10,000 steps they were still 1.000000 apart, where Newton has 0.959447.

**Found by** an independent check of the C++ interface.

**Cause.** Without `Physics::has_remainders` a velocity is a float32. Each kick was below half of its last bit, and was rounded away.

**Fix.** Such a velocity is now rounded up or down against a threshold, which starts from the point's id and advances by the golden ratio in each step. Kicks then add up to within a few last bits. The pair ends 0.959421 apart.

Three other ways were weighed, and not built. Remainders by default would [overwrite the caller's results](simulation-overwrites-its-points-results.md). A field without a default would refuse every program that worked.
Rounding at random has an error that grows with the root of the steps: here some 60 last bits.

**Test.** `test_a_simulation_without_remainders_loses_no_kicks` in tests/cluster/test_small_kicks.py.

**Cost.** One kick may be off by a whole last bit, in place of half. `Leapfrog::kicked` needs the id. `nbody` has remainders, and does not change.
