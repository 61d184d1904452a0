# A reboot just after the ledger went down to three voters could start too many members

**How it showed.** In one of some 20,000 seeds of the launchers' simulator, a saved epoch was committed again. The power failed 60 ms after a removal had left three voters, and a commit had come between.
One member came back with an old disk, another was cut off, and a host that had recorded the commit was late.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only a bare quorum of quarantined members may start. The launchers still had the longer list in `ledger.json`, so they started three. Two of those lacked the commit, and were a quorum of the real three.

**Fix.** With three voters, the controller makes commits wait while the launcher of a healthy one still lists a voter that was removed, for ten seconds at most.
The removal of a voter now always counts as a change that is under way. A list of five for four voters does no harm, since both have a quorum of three.

**Test.** The fault `go_from_four_voters_to_three` of `simulate_launchers`.

**Cost.** The first commit after such a removal comes about 100 ms later.

**Independent check.** The fault passed 1,500 new seeds, and fails within three if the controller does not wait. It was not tried with a real etcd.
