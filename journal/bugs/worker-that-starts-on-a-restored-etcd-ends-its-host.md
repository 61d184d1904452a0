# A worker whose disk was ahead of a restored etcd ended its launcher

**Found by** an independent check of fencing, and again when `test_hosts_that_were_away_do_not_go_on_from_the_backup` failed once in CI.

**How it showed.** After a site's etcd was restored, launchers exited with "knows of later events than the ledger". If two did so, the others could not open the store.
With up to ten copies of that test on two cores, 19 of 78 runs failed, all in this way.

**Cause.** A worker noticed a restore only by comparing two records that it had read. A new worker has read none. And only the root reads every commit, so the others' records are as old as their generation.
In the test, the hosts that had been away took the backup to the same generation, and a little further in revisions. The record then seemed newer, and only the disk contradicted it. That counted as the operator's mistake.

**Fix.** At a site, a worker whose disk is ahead of its own ledger abandons that ledger (`Worker::reconcile_disk`). The launchers then open the store from its disks.

**Wrong guess.** I first suspected [equal revisions](restored-etcd-repeats-a-revision.md). That is a bug too, but none of the failed runs showed it.

**Test.** `workers_that_start_on_a_backup_get_a_new_ledger` in tests/cluster/test_restored_etcd.py. The test that had failed is unchanged.

**Cost.** None.
