# Hosts that were lost three seconds apart could take the ledger's quorum, although commits came between

**How it showed.** In the launchers' simulator, a commit went ahead with three live voters of five, and the next loss took the quorum for good.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The root went by a status that was written before the second loss. The controller's polls can take seconds, and the job had recovered sooner.

**Fix.** A generation's first commit counts, without question, only on voters whose hosts are in that generation. If it would need others, the root swaps in a status that makes commits wait (`StatusReading::doubt`).
The controller can replace that only from a round that began afterwards, since its write is a swap too. Nor does an earlier poll undo a later one any more. Nothing in this rests on time.

**Test.** The fault `lose_two_voters_unnoticed_and_then_another` of `simulate_launchers`, and `FaultTolerance.*` in tests/unit/ledger/backends/damaged_member_test.cc.

**Cost.** If such a voter is in fact well, as when only its host's workers have left, that one commit waits for a round of the controller, some 200 ms. A first loss among five voters makes nothing wait.
The status names the voters that are down.

**Independent check.** Three times in one job of three hosts, a host was wiped and started again while the controller's launcher was paused. It got a new voter each time, and the answer was right.
