# After a reboot, a host was marked before it had an epoch in memory

**How it showed.** Of three hosts, B was out, and A and C saved three phases. A was rebooted, and the run was resumed, with B's worker cut off. It crashed in its first phase.
A's folder `worker-0` was put back, and C was late. A and B opened the store at epoch 1 instead of 4.

**Found by** an independent check of [an earlier mend](workers-folder-that-was-put-back-passes-for-marked.md), by reading and then on real processes.

**Cause.** A launcher begins to mark its folder once a worker runs, but a worker wrote its epoch only at a sync. No disk is behind a missing epoch.

**Fix.** A worker also writes it when it has caught up, before it tells the launcher that it runs.

**Test.** `a_workers_files_are_put_back_after_a_reboot` in tests/cluster/test_opening.py.
