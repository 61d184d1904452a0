# A test of lost records sometimes lost none

**Found by** a run of the cluster tests on a busy machine.

**How it showed.** `test_two_hosts_are_gone_for_good[5]` failed once, because no extent of `large` had both copies on the two destroyed hosts. The product was right.

**Cause.** The test filled its 62 extents through `share`, where others steal from a late worker. A worker spreads its backups over four partners,
so one with fewer than four extents leaves a partner out. In a trial that delayed the two workers by 0.5 s, they wrote 7 and 3 extents, and the others 16 to 19.
The failure needs both to be that short, and was not seen again.

**Fix.** Each worker writes an equal part, which is 12 extents with five hosts. With the same delay, four ranges of `large` were lost.
The faults, limits and assertions are unchanged.

**Test.** All of tests/cluster/test_lost_records.py uses that fill.
