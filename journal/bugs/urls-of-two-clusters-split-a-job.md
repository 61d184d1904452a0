# URLs of two clusters in `--etcd` split a job

**How it showed.** `--etcd` listed two servers that were not one cluster. Of four starts on four hosts, three went wrong: some launchers said that etcd had lost
the store's keys and advised `--rebuild-ledger`, some workers waited alone in a ledger of their own, and once two hosts ran the job without the others.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Each client begins with a random URL, and nothing compared the servers.

**Fix.** A starting launcher reads from each URL, and refuses the list if two answer with different ids of their cluster. One that is silent for two seconds is passed over.

**Test.** `test_urls_of_two_clusters_are_refused` in tests/cluster/test_rebuild_ledger.py.

**Cost.** With several URLs, a launcher makes one read for each, and starts two seconds later for each that is down.

**Independent check.** The test fails without the fix. Jobs still run with a second URL that refuses, that is silent, or that is etcd's gateway to the first.
Three URLs of one member end with `only one of its members answers`, as before the fix. A second cluster that is silent at the start is not noticed.
