# A job of some 10,000 workers could not start, because its list did not fit in etcd

**How it showed.** 400 hosts of 32 workers with long names waited for `--unavailable-timeout`, ended with `request is too large`, and advised `--rebuild-ledger`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The record names each worker's host three times, which made 160 bytes a worker, and etcd takes 1.5 MiB in one request.

**Fix.** The record's base is compressed, to 32 bytes a worker. The launchers' etcd takes 4 MiB, which is enough for the 60,000 workers that a job may have.
More than that are refused before the folder has remembered their number. If a site's etcd refuses the list, the job ends at once, and names the remedy.
A launcher also refuses to start if it lacks the descriptors for its share of all workers' connections to etcd.

**Test.** tests/cluster/test_large_jobs.py, `a_job_whose_list_a_sites_etcd_will_not_take_is_refused` in test_rebuild_ledger.py, and the tests of `RecordSplit`.

**Cost.** Format: a base in etcd is deflated. One that an older version wrote is read as it is. An older version takes a new base for a damaged one.
A launcher of a job of 4,000 workers needs `ulimit -Hn` of 4,000.

**Independent check.** Stores of ac2ff59 on three hosts, with their own etcd and with a site's, were verified and exported unchanged. In both, a stopped run of ac2ff59 was
refused by five commands, and ac2ff59 then finished it. After a refused `--rebuild-ledger --resume`, ac2ff59 had to rebuild the ledger too.
The launcher's need of descriptors refuses nothing new, since each worker has always needed four times as many.
docs/operations.md now says that. An added host that passes a site's limit ended the job, which [has been fixed since](added-host-overfills-a-sites-etcd.md).
