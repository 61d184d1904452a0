# A launcher that was paused in its first request to a site's etcd exited

**How it showed.** A launcher with `--etcd` was paused for over 4 s, just after its start. It woke, and ended with "no answer in time".

**Found by** an independent check of the opening ([opening-check.md](../opening-check.md)). The fault is older than the opening.

**Cause.** The check that the site's etcd answers made one call, whose time ran out during the pause.

**Fix.** Only a second failure counts. So a wrong URL takes twice as long to refuse, and a launcher that is paused in both calls still exits.

**Test.** `a_launcher_is_paused_in_its_first_request` in tests/cluster/test_opening.py.
