# An `export` on full disks gave up an absent host's copies

**How it showed.** One of three hosts was away, and the others had no room for its copies. `export` went on without them. Then the host came
back intact, and another host's disk was lost. A third of the array had no copy, also for `--rebuild-ledger` and for `export` from the bare disks,
although only one disk was ever lost. An independent check found this in the fix of [drop-cannot-make-room-for-a-repair](drop-cannot-make-room-for-a-repair.md).

**Found by** an independent check.

**Cause.** A disk that has missed a commit counted as empty. That was safe only while every commit first made two copies without it.

**Fix.** A commit that skips repairs names its parent, and the metadata lists those names until an ordinary commit is made. A disk that has
recorded or prepared one of them has the right blocks. It reports them, and catches up with a checkpoint in place of an erasure
(`Store::skip_to`). A reopening and a lone host's `export` count it too. The names are whole, so a commit that a reopening undid matches none.

**Test.** `commits_without_repairs_leave_an_absent_hosts_copies_valid` in tests/cluster/test_full_disks.py, for each of the three ways.
`Repair.CommitsWithoutRepairsLeaveAnAbsentMachinesCopiesValid` in tests/sim/directed also cuts the power of the machine as it catches up.

**Cost.** A new field in the records of such commits, in the snapshot and in a disk's summary: about 30 bytes for each such commit in a row.

**Independent check.** On four hosts, one missed a commit without repairs and then a write, and another missed only a later commit without repairs.
Then a third was lost. With the ledger, with a new one and with none, `export` gave only the new values.
