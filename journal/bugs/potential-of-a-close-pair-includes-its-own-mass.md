# A close pair's potential included the body's own mass

**How it showed.** Stars in binaries far narrower than their softening had potentials too deep by their mass over that softening.

**Cause.** `GroupSum` noted that a body had been left out of a sum, and then threw that sum away as blurred. The walk that replaced it used a multipole with the body in it.

**Fix.** The note is kept only with its sum.

**Cost.** One OR for each kept sum (not timed).

**Test.** tests/cluster/test_own_mass.py.

**Found by** an independent check of gravity.
