# The ledger did not outlive a crash of its leader during a drain

Class H. `simulate_launchers --seed 300008183` ended with "the ledger has not outlived a drain". The workers then restart under a new ledger.

**Cause.** Several hosts were leaving, and the controller took the voters from five down to three before it added any. etcd applies a removal on each member apart. The leaver applied the one from four to three, and ended.
The leader died before the two others had, so they still counted four voters, of which two were left.

**Fix.** A leaver stays one of four voters while a spare host has not failed to start a member. The steps are the same, in another order.

**Left.** With only three hosts that stay, the step from four to three must be made. A crash of the leader in those milliseconds [costs a new ledger](../../tests/known_bugs/leaders-crash-in-the-last-step-of-a-drain-ends-the-ledger), and no data.

**Test.** `LeaversTakeTheVotersNoLowerThanFourWhileThereAreSpares` in tests/sim/launchers/stalls_test.cc.
