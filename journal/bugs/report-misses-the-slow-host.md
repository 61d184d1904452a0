# The report blamed the wrong machines for a slow link

**How it showed.** One of six hosts received at 100 Mbit/s, and the job took several times as long. "Slowest machines" did not single that host out.

**Found by** an independent check of the cluster's costs.

**Cause.** The table counted only how late a worker came to a sync. The workers that wait for a slow host are as late as that host is, or later.

**Fix.** Each worker times its calls by machine, and its account names the machine for which it waited longest. A machine that several workers name gets that time, and the last worker's
machine only the rest of its delay. A slow prepare counts too (`delays_by_machine`).

**Test.** `Accounts.Blame*` in tests/unit/monitoring/monitoring_test.cc.

**Cost.** About 30 bytes in each account, and two readings of the clock for a call that overlaps no other to its machine.
