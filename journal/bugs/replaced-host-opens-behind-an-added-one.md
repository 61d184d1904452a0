# A host that had been replaced opened the store behind its replacement

**How it showed.** A job ran on A and B. B was lost, D was added, and A and D saved five phases. Then A's disk was wiped, and B came back. Every listed host answered,
so A and B opened the store at B's old commit, even while D's launcher was running.

**Found by** an independent check of the opening, by reading and then on real processes ([opening-check.md](../opening-check.md)).

**Cause.** The model counts every admitted host as listed. In the code, only the disks that have worked with an added host know of it, and here that was A's alone.

**Fix.** A view change that leaves out a machine of the last commit needs two machines that made that commit or are listed (`can_be_found`).

**Test.** `a_host_that_was_away_undoes_no_work` in tests/cluster/test_opening.py, and `AMachineIsLeftOutOnlyIf` in tests/unit/ledger/record/quorum_test.cc.

**Cost.** To replace one of a job's only two machines by a host that is not listed takes `--rebuild-ledger`. The ledger's record has the list of hosts, compressed.
