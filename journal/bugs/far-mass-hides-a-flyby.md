# A far mass hid a flyby, and a fast binary passed for one

**How it showed.** Two unit masses passed at a distance of 0.1. Beside a mass of 1,000 at a distance of 10,000, `nbody` took one step and missed the deflection.
And one binary that left a cluster at 30 times its speeds, far from all else, cost 50 times the steps.

**Found by** an independent check of [the fix of the steps](steps-follow-only-the-net-acceleration.md), before any release had it.

**Cause.** That fix took the potential over its present slope for the distance that a body may cross. A neighbour's 1/r is not linear, so beside a far mass that was far more than the distance to the neighbour.
It also took every neighbour of a fast body to be at rest.

**Fix.** trees/gravity/flyby.h searches the tree for each unbound body's quickest passage. A source counts by its distance, and by the most that it could add to the potential. Cells that can't beat the quickest so far are not opened.
Where the source is among the points at hand, the pair's real relative speed counts, and a bound pair not at all.

**Test.** `test_a_far_mass_does_not_hide_a_flyby` and `test_a_binary_that_flies_away_takes_the_steps_of_one_at_rest` in tests/cluster/test_step_lengths.py.

**Cost.** None for bound systems. In a gas of a million unbound bodies, the search takes 60% of the time.
The cells of the tree have no velocities. So a whole group that moves far faster than its members' orbits, as one of two distant clusters may, takes steps in which it crosses a tenth of its own size.
