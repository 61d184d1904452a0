# Fast galaxies made a step quadratic

**How it showed.** One chosen step of two passing galaxies of 100,000 bodies took 70 times as long as one with `--dt`. The result was right.

**Found by** trying the product as an astrophysicist would.

**Cause.** The search for flybys bounded a cell's passage by its whole mass over the softening, as if it might be one body. That excluded few cells, so each unbound body walked much of the tree, down to single bodies.

**Fix.** The bound now uses the cell's heaviest member and its most compact node, which the search learns as it goes. A leaf's unbound bodies go down the nodes together. See [cheap-steps.md](../cheap-steps.md).

**Test.** `TheSearchOfPassingGalaxiesGrowsWithTheirBodiesAndNotWithTheSquare` in tests/unit/trees/gravity/pace_test.cc counts the leaves that it reads.

**Cost.** None. The limit is the same, within the search's factor of two in the squared rate.
