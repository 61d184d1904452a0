# A site's etcd with users and roles was refused with "HTTP status 400, and no JSON"

**How it showed.** Every job on it failed at once with those words, and no page said that it can't be used.

**Found by** an independent check of the operator's tools.

**Cause.** etcd's JSON gateway takes no user from a certificate, and says so in plain text. We have no other way to log in.

**Fix.** The error and docs/operations.md name the cause and the remedy. Logging in would be a new feature, and was not added.

**Test.** `test_a_sites_etcd_with_users_is_refused_with_the_remedy` in `tests/cluster/test_hosts.py`.

**Cost.** None.

**Independent check.** The test fails without the fix, and passes with it. Nothing else was tried.
