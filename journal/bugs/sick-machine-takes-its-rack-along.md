# A sick machine was taken out although it was the last of its rack

**How it showed.** Three hosts were in the rack a, and one in b. That one lost 15% of its packets, and was taken out after nine seconds.
Every later commit had both copies in the rack a, whose loss would then have lost saved data.

**Found by** [an independent check](../racks-check.md), by reading and then on real processes.

**Cause.** The rule for sick machines counted machines and votes, but no racks.

**Fix.** A machine stays, or is taken back, if the job would otherwise be left with fewer racks, and with fewer than three. A job whose racks have one machine each is as one without racks.

**Test.** `TheLastMachineOfARackGoesOnlyIfThreeRacksStay` and `AMachineIsTakenBackOnceItIsTheLastOfItsRack` in tests/unit/ledger/record/sick_leave_test.cc.
