# With `--length-unit`, `pairs --json` gave the edges in one unit and the box in another

**How it showed.** For points in Mpc and options in kpc, the edges were in kpc and the box was 99.99999999999999. The
documented estimator then gave -1 for random points.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The box was printed in the points' unit. It was off in its last bits, since the factor between two units was
the quotient of two rounded sizes in cm.

**Fix.** The box is printed in the unit of the edges, and the new key `unit` names that. A factor that is a power of ten
up to rounding is taken to be exactly that.

**Test.** `test_the_box_of_pair_counts_is_in_the_unit_of_their_edges` in tests/cluster/test_searches.py.

**Cost.** Converted lengths may change in their last bit. In C++, `PairsOutcome` has `box` and `unit` in place of
`space`.

**Independent check.** The box, the unit and the counts agreed for a snapshot's box, a box of three lengths, and saved
trees that were asked in their own unit and in others.
