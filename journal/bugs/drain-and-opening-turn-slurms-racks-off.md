# A drain and an opening turned Slurm's racks off in the middle of a job

**Symptom.** Found by reading, and shown by a unit test. A job in Slurm's racks of three and two hosts drains one of the two. If its ledger is then lost, as when the larger rack reboots,
it goes on without racks. Both copies of a block may then lie in one rack, although the manual says that the verdict stands for the whole job.

**Cause.** Every opening judged the racks afresh, by the listed hosts less the drained ones. Losses did not change that list, but drains and hosts that came late did.

**Fix.** An opening that carries a running job over takes the verdict from the disks' copy of the ledger, whose machines have only the racks that count.

**Test.** `Opening.ARunningJobKeepsItsVerdictOnTheSchedulersRacks`, in both directions.
