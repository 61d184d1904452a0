# The simulator's opening counted drained machines as witnesses

**Found by** a long run of the workers' simulator: seeds 400129166 and 400130803.

**How it showed.** "saved: data was lost to faults that it should have survived". Two machines were being drained when the ledger was lost. After the opening the job waited for both for ever.
No data were missing: the verdict also covers a lost quorum. Both seeds fail at b7e1ac04 too.

**Cause.** The bug was in the simulator. Its `Operator` builds an opening's list of witnesses itself, and took every machine with a disk.
The disks already had the two as drained, so the simulator then wiped them. The product's `Opening::plan` takes drained hosts off the witnesses.

**Fix.** `Operator::reopen` does so too. The oracle, the audits, the faults and the seeds are unchanged. Both seeds now finish, with every byte checked.

**Test.** `Drains.LeaversAreNoWitnessesOfAnOpening` in tests/sim/directed/drains_test.cc.

**Cost.** None. The wait in [two other seeds](rare-seeds-of-the-simulators-stall.md) has another cause.
