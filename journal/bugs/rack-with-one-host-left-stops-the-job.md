# A large rack that kept one host stopped the job

**Found by** an independent check of long histories of faults, on pretend hosts.

**How it showed.** Of racks of four, one and one hosts, three of the four were lost, and with them most of the ledger's voters. The job never went on. If all four were lost, it did.

**Cause.** The launchers gave a ledger up only if nobody of the silent rack answered. That was a private rule, stricter than the one for openings.

**Fix.** `are_one_failure` asks `Quorums`.

**Test.** `a_rack_that_takes_the_ledger_with_it_has_one_host_left` in tests/cluster/test_racks.py, for a host that returns and for one that never failed.

**Cost.** None. In a job of two racks, the smaller one now keeps its members of the ledger while the larger is silent, since it could not open the store anyway.
