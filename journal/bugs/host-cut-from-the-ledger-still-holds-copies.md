# A host that could not reach the ledger went on holding copies, so one later loss stopped the job

**How it showed.** A firewall cut one host off from etcd's ports alone. The job went on committing with it. Some commits later another
host was lost, and the job waited with "no copy is within reach".

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the root needs the ledger during a generation, but every worker does in a view change. So the cut showed only at the
next fault, and then counted as a second loss at the same moment.

**Fix.** In each sync, while it prepares, each machine's first worker reads the ledger (`Lease::check_reach_of_ledger`). If it can't for
a failure timeout, it aborts. The job goes on without that machine, and rebuilds its copies before the next commit. The machine rejoins
once it reaches the ledger. A check now and then would have been cheaper, but would have let commits pass in between.
On two machines there is no check, since neither can be spared.

**Test.** `Membership.NoCommitCountsOnAMachineThatCannotReachTheLedger` in `tests/sim/directed`.

**Cost.** One read of the ledger for each machine and commit, beside the prepare's fsyncs. That was not measured on hundreds of hosts.
A commit waits for the slowest of those reads. Two hosts that are cut from the ledger at once now stop the job at once, and not at its next fault.

On 100 hosts those reads doubled the time of a sync, so the check has since moved to the background: see [reach-of-the-ledger.md](../reach-of-the-ledger.md).

**Independent check.** Two of seven hosts were cut from etcd's ports at once, briefly and for good. The array was small, so the job did without both,
and gave the right answer. With data on both it would wait, and end as after any two losses. That is left so: the only other course is to commit while
the next single fault would stop the job, which is this bug.
