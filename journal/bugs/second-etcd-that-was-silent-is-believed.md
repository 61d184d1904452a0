# A URL of `--etcd` that belonged to another cluster was believed, if it had been silent at the start

**How it showed.** `--etcd` had two URLs, and the second was of another etcd that was started later. When the first was slow for some seconds, the workers turned to the second, and read an empty ledger there.

**Cause.** The launcher compared the clusters of the URLs once, at its start, and passed over those that did not answer. After that any cluster's answer was taken.

**Fix.** With several URLs, a launcher keeps to the first cluster that answers it. It starts its workers only once it has found the store's keys there, and they take no answer from another cluster.
A URL that is silent at the start is named in a warning.

**Test.** `test_a_second_cluster_that_is_silent_at_the_start_is_never_believed` in tests/cluster/test_rebuild_ledger.py.

**Cost.** If a site replaces its cluster by another with the same keys under a running job, and `--etcd` has several URLs, the job ends and needs `--resume`.

**Found by** the developers, by reading.

**Independent check.** With three URLs of one cluster, a job started while the first was silent. Another made 600 commits while each member was killed and paused in turn. Both answers were right. The test fails without the fix.
