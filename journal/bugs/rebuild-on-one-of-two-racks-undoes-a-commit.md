# A rebuild on one of two racks could undo a sync that had returned

**Found by** reading the manual, and then shown in the simulator.

**How it showed.** With two machines in one rack and one in another, the second machine's sync returned before the other rack had recorded the commit.

**Cause.** Of two racks, quorums count machines. The root always asks the other rack first, but any other confirmer asks its parent, and those two could be a quorum.

**Fix.** Each confirmer also waits for a record in another rack (`whom_to_ask`).

**Test.** `ASyncWaitsForARecordInEachOfTwoRacks` in tests/sim/directed/reopen_test.cc.

**Cost.** At most one more request in a sync, for a record that the root waits for anyway.
