# After a power loss, a member that was cut off and a listed host that was down kept the ledger from starting

**How it showed.** Of six hosts, one with a member came back with etcd's ports closed, and the one without a member stayed down. Four sound members could reach each other, but no worker started.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A fourth member started only once every listed host had said what its disks record. That made up for ranking the members by an index which lagged by 200 ms, and was not even saved durably.

**Fix.** The launcher reads the term and index at the end of a quarantined member's log from etcd's files (`read_log_end`), and members are ranked by those, as Raft does. Any quorum of the best four
then includes one that has every commit, so the fourth needs no witnesses. The assumption that a snapshot is 200 ms old is gone too.

**Test.** The fault `reboot_with_a_voter_cut_off_and_a_spare_down` of `simulate_launchers`. `reboot_with_a_voter_cut_off` again leaves lost hosts in `--hosts`. `RaftLog.*` reads the log of a real etcd.

**Cost.** The launchers depend on the format of etcd's log, of which they read the newest file, up to 64 MB, after a reboot. A log that they can't read ranks last. Their status shows the log's end in place of the index.

**Independent check.** The launchers found the term and index that etcd had reported, in real logs that had reached their third file, and in one that ended in a received snapshot. `RaftLog.GoesOnInTheNextFile…` now covers both.
The script passed with each of the five voters as the victim. The simulator fails if the fourth member waits for witnesses again, and finds a commit made twice if members are not ranked.
