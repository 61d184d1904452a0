# A cut between two of three racks stalled the job

**Found by** an independent check of long histories of faults, on pretend hosts.

**How it showed.** Two racks of two hosts lost the link between them, and both still reached the third. The job rolled back for 14 minutes without a commit.

**Cause.** A view change excluded one machine. Its back-off was over before the next one was excluded, and it then registered again, although its probes had failed.

**Fix.** It has two parts, both in ledger/record/exclusion.cc.

- A registration names the processes that its worker could not reach. A joining machine is left out if one of those registers too, unless the last generation was blocked.
- The machines of a rack that the other end of a quarrel can't reach count as one side, and go together. `Quorums` says what a rack is, so in a job of two racks they still go one by one, and now stay out.

**Considered.** The joiner could refrain from registering. But it can't tell a cut from a dead peer, and if all members have died, it must finish the view change. The finisher sees who is alive.
The first part alone would cost two aborts for each host of the rack, at timeouts that double.

**Test.** `OneOfTwoThatAreCutApartGoesAsAWhole` in tests/sim/directed/racks_test.cc, for three layouts. It allows two aborts between commits.
Its first draft counted them over the whole job, which was wrong: a phase that needs no cut link commits, and that clears the suspicions.

**Cost.** A blocked generation writes to the ledger once more. A joiner that could not reach a paused member joins one commit later. A registration has a list in place of a count, which no record keeps.
