# Workers that joined as etcd lost its keys failed the job

**Found by** an independent check of fencing, with a site's etcd.

**How it showed.** The etcd came back empty while the programs were loading. The launchers exited, and advised `--rebuild-ledger`. A new store's workers made a record of their own instead, for another store.

**Cause.** `Worker::open` treated an empty ledger as it does on one host, and was faster than its launcher.

**Fix.** On several hosts a worker never makes a record. It waits for its launcher to replace it, and gives up after `--unavailable-timeout`.

**Test.** `workers_that_find_it_empty_wait_for_their_launchers` in tests/cluster/test_site_etcd_outage.py, for an old store and a new one.

**Cost.** None.
