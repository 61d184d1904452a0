# A job on a copy of a store took the ledger of the job before for its own

**How it showed.** Each of eight hosts ran a job on a store, and then one on its copy. Hosts without a member of etcd left the first job early. Their next launchers found the original's etcd still up, and started their workers.
When the copy's etcd came up, those refused it as one that had gone back, and the job failed with no fault at all.

**Cause.** A copy has the original's ids, and until it commits, no author tells the two apart. Only launchers with another ledger were known for those of the job before.

**Fix.** A launcher neither asks the ledger nor starts its member while it hears a member's host whose job began before it, is over, and has a kind of `--dir` that its own does not fit.
With a site's etcd, neither such a job nor another one vouches for [a copied folder](copy-of-a-store-shares-the-sites-ledger.md).

**Test.** `test_a_copy_keeps_out_of_the_ledger_of_a_job_that_is_ending` in tests/cluster/test_other_stores.py.

**Cost.** A job on a copy waits until the members of the job before have gone, and says so. If the hosts' `--dir`s differ so much that the copy's fits them too, it is not noticed.

**Found by** an independent check of the operator's tools.

**Independent check.** The change was read, and both cases of its test fail without it. Some twenty jobs that followed each other in one `--dir`, on two or three hosts, started as before. The case of eight hosts was not run again.
