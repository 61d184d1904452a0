# Many edges close to 180 degrees put pairs into wrong bins

**How it showed.** With 10,000 edges from 179.9999 to 180 degrees, a pair was counted up to 7e-5 degrees below its angle. The documents promise 2e-6.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** An edge whose chord had rounded to the one before it became the next float64, and those steps added up.

**Fix.** Such an edge stays where it is, and its bin is empty. `count_pairs` accepts an edge that repeats. A user's edges must still ascend.

**Test.** `test_a_crowd_of_edges_near_180_degrees_keeps_the_resolution` in tests/python/test_notebook.py.

**Cost.** None.

**Independent check.** With and without weights, edges that crowd at 180 degrees, pass it, or end in infinity lost no pair below 180 degrees, and agreed with a direct histogram within the resolution.
A pair at exactly 180 degrees counts in the bin that ends there. Edges that repeat, descend, or are negative or NaN are still refused.
