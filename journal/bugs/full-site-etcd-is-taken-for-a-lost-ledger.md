# A site's etcd that had filled up was taken for a lost ledger

**How it showed.** Each commit adds some 475 bytes to the history of a site's etcd, which by default keeps all of it and stops at 2 GiB.
With a small quota, the job ended with `can't reach the ledger`, and advised `--rebuild-ledger`, which can't help.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Nobody was told that the history must be compacted, and etcd's `database space exceeded` was not recognised.

**Fix.** It now counts as a full disk. The message has the three commands that make room, the option that prevents it, and the command that resumes the job.
docs/operations.md asks for that option. The launchers don't compact a site's etcd, since that would discard the history of its other users' keys.

**Test.** `a_sites_etcd_that_is_full_says_so_and_needs_no_rebuild` in tests/cluster/test_rebuild_ledger.py follows that advice.

**Cost.** None.

**Independent check.** etcd was filled under a running job, and freed twelve seconds later. The job went on, with the right answer.
But `--rebuild-ledger` in a full etcd waited for its timeout, and then said that a host "has data, but no host that answers knows its ledger": the next poll had replaced etcd's error.
The launchers now end at once with that error (`a_rebuild_in_a_sites_etcd_that_is_full_says_so`). After the three commands the rebuild goes through.
