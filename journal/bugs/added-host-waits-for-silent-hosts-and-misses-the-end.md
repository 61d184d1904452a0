# An added host waited for silent hosts, and missed the job's end

**Found by** a check of added hosts, on pretend hosts.

**How it showed.** Three of five listed hosts were lost. A host was added 1.5 s before the end of the job, and exited with 1.

**Cause.** A launcher took no ledger for 10 s while few listed hosts had answered, since most might belong to another store.

**Fix.** It takes a ledger at once if two hosts are at work on it. No answer could change that choice (`PeerTable::is_contested`).

**Test.** tests/sim/launchers/silent_hosts_test.cc.

**Cost.** None. A host that starts after the end, or too late to hear of the ledger, still fails.
