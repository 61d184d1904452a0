# An added host that made the list of workers too long for a site's etcd ended the job

**How it showed.** A site's etcd took 1,250 bytes in a request. Two hosts ran `nbody`. A third joined with 20 workers, and the whole job failed with
"a job of 22 workers is too large for the ledger". With etcd's default limit that takes some 45,000 workers.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** If etcd refused the list, the view change turned all workers away, also those that were at work.

**Fix.** It is then finished with the hosts that were members before. The record names the launches that were left out, whose workers end with an error and the remedy.
Only if that list is refused too are all turned away.

**Test.** `Membership.AJobGoesOnWithoutNewcomersThatTheLedgerHasNoRoomFor` in `tests/sim/directed`.

**Cost.** One more field in the ledger's record, which is empty otherwise.

**Independent check.** The test fails without the fix, and the script that first showed it, with a real etcd, now passes. No other case was tried.
