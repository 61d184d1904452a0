# The forces on weak points depended on the cache

**How it showed.** The same `nbody` on three workers gave other last bits each time, for some dozens of 100,000 points, with or without a kill. No release had this.

**Found by** an [independent check](../kernels-check.md) of the faster kernels.

**Cause.** Consecutive weak points share a walk in float64, so a point's result depends on its neighbours in the list. They were listed as their leaves were solved,
and a leaf is put off while its sources are missing.

**Fix.** The list is sorted by the points' indices.

**Test.** `Solver.TheOrderInWhichBlocksArriveChangesNoWeakPointsForce`.

**Cost.** One sort of a call's weak points, each of which then takes a walk of about 40 us.
