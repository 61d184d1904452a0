# For five seconds after a ledger of one member had gained voters, workers took that member's word

**How it showed.** docs/guarantees.md had it as a known gap. In a test, a swap won on the damaged first member alone, although two sound voters refused it.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A worker that knew one voter asked its launcher for more only every five seconds.

**Fix.** After each read and each swap that has won, such a worker asks the member for its list of members, which etcd 3.4 keeps apart from its database.
If there are other voters, the worker takes their URLs from that list, and has the answer confirmed. The poll is gone.

**Test.** `LoneVoter.*` in tests/unit/ledger/backends/damaged_member_test.cc.

**Cost.** On two hosts each of those calls takes a second round trip, as on three or more. That was not timed. etcd 3.6, which was not run, reads the list from its database when it starts.

**Independent check.** With a real etcd, a store of two hosts was given another `--port`, which changes the URLs that workers take from that list. Two hosts were added to its job,
and then the first member was destroyed. The job gave the right answer. No database was damaged in that run.
