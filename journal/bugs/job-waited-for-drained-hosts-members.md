# A job waited for the members of etcd on hosts that were drained

**How it showed.** Three hosts of five were drained. The same command was later started on all five, and the drained ones were switched off a moment later. The other two stood still, though they had all the data.

**Found by** [an independent check](../check-of-syncs-and-drains.md), before any release had it.

**Cause.** A drained host learns of that only when its program joins, and until then it may get a member of etcd. Two of the three voters were on such hosts.
A launcher never gave a ledger up beside two silent hosts, since an opening might need them.

**Fix.** Silent hosts that the launcher's own disks list as drained don't count toward those two. So the others open the store again.

**Test.** `test_a_job_outlives_drained_hosts_that_got_half_of_its_ledger` in tests/cluster/test_drain.py.

**Cost.** None.
