# `--rejoin` was forgotten when the ledger was lost

**How it showed.** A drained host was started with `--rejoin`, and the job's ledger was lost before the next commit admitted that host. Its launcher exited with 2, and advised `--rejoin`.

**Found by** [an independent check](../check-of-syncs-and-drains.md), before any release had it.

**Cause.** The launcher ended its drain only in the first ledger. The next one was made from the disks, which still listed the host as drained.

**Fix.** The launcher does so in each ledger, unless it has since been asked to drain.

**Test.** `test_a_host_rejoins_although_the_ledger_is_lost_before_it_is_admitted` in tests/cluster/test_drain.py.

**Cost.** One read of each new ledger, with `--rejoin`.
