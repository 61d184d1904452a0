# A restored etcd renewed the leases of hosts that were left out

**Found by** an independent check of fencing, with a real etcd and its backups.

**How it showed.** Three of seven hosts were suspended, and the others went on. After a restore of the etcd the three woke, and read an old epoch for a second.

**Cause.** The backup showed the old generation as running, and any three machines renewed a lease. Only view changes asked for a majority.

**Fix.** With a site's etcd a lease needs a majority too (`Lease::is_quorum`).

**Wrong first try.** The root weighed the quorum anew after every answer. A simulated job of 95 machines then ran out of time.

**Test.** `a_backup_renews_no_lease_of_hosts_that_were_left_out` in tests/cluster/test_restored_etcd.py.

The test's first form failed now and then, since both copies of its array could lie on the three hosts that it pauses.

**Cost.** With `--etcd`, the root pings half of the machines ten times in each lease, and not just three of them.
