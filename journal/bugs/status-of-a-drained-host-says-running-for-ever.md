# `status` on a drained host said "running" for ever

**Found by** an independent check of openings and drains.

**How it showed.** There was no `exit_code`, and `status --watch` never returned.

**Cause.** `Status::add_host` ranked the empty status, with which it begins, above that of a drained host.

**Fix.** It ranks by having workers first.

**Test.** `status_on_a_drained_host_says_so` in tests/cluster/test_drain.py. The older test read the file, and not the command.

**Cost.** None.
