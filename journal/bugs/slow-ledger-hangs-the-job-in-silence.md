# A ledger that answered a little slower than a lease lasts hung the job in silence

**How it showed.** A site's etcd answered every request after more than half the failure timeout. The job made no step, and logged nothing.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A lease counts from when it was asked for. So every read succeeded, and granted a lease that had expired. Nothing limited the wait.

**Fix.** Each worker counts for how long it has had no lease, whatever the reason (`Lease::limit_lapses`). That also covers a lease that
is valid at the root for a moment, and expires on its way down the tree. After 5 s each machine logs it. After the failure timeout and
`--unavailable-timeout` the worker times a read of its own. If that is slow, the job ends with `DataUnavailable`, which gives the lease's
length and the ledger's delay, and advises `--resume`. If not, the epoch is tried again, as after any error within a worker.
A worker that waits for a ledger which is out of reach now says so after 5 s too.

**Test.** `Leases.ALedgerThatIsSlowerThanALeaseLeadsToProgressOrToAnError` and `Leases.ARootThatIsCutFromTheLedgerDoesNotEndTheJob` in `tests/sim/directed`.

**Cost.** None.

**Independent check.** One machine with a slow link ended the whole job, since the ledger was slow from there. Now, on three machines or more,
such a worker stays out until a read is fast, as if it were cut off. If all do, the job ends after a second `--unavailable-timeout`, and names the delay.
Workers whose own read is fast wait for the root to speak first. The tests are `Leases.TheJobGoesOnWithoutAMachineWhoseLinkIsSlowerThanALease` and
`Leases.MachinesThatAllStayOutForASlowLedgerSayWhy`. A ledger that is just faster than a lease still makes the job crawl, with warnings.
