# An added host waited for silent hosts, and missed the job's end

**Found by** a check of added hosts, on pretend hosts.

**How it showed.** Three of five listed hosts were lost. A host was added 1.5 s before the end of the job, and exited with 1.

**Cause.** A launcher took no ledger for 10 s while few listed hosts had answered, since most might belong to another store.

**Fix.** It takes a ledger at once if two hosts are at work on it. No answer could change that choice (`PeerTable::is_contested`).

**Test.** tests/sim/launchers/silent_hosts_test.cc.

**Cost.** None.

**What is left.** The wait is now that of one poll, so [the first case](../../tests/known_bugs/added-host-waits-for-silent-hosts-and-misses-the-end) still shows. I also tried a first poll of 0.3 s.
The launcher then sometimes joined in time, but its worker came too late, and failed all the same. That change was not kept.
