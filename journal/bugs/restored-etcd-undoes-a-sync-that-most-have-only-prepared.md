# A restored etcd could undo a sync that most machines had only prepared

**Found by** reading. The simulator showed the state that it needs: a sync had returned, and fewer than four of seven disks had recorded it. The loss itself was not shown on real processes.

**Cause.** Three machines confirmed a commit. But most machines may go on from a backup. If those were cut off from the three, and had all the data, they would drop their prepares.

**Fix.** At a site most machines confirm a commit, and so many that the rest of the commit before could not go on (`commit/commit_confirmation.cc`). Every group that may go on then has a disk that contradicts the backup.

**Other ways.** A view change could wait whenever all its members have a prepare, and the absent machines are a quorum. That costs no speed, but stops jobs whose etcd was never restored.

**Test.** `AtASiteMostMachinesHaveRecordedACommitWhenItsSyncReturns` in tests/sim/directed/reopen_test.cc.

**Cost.** With `--etcd` on six machines or more, a sync waits for a write on half of the machines, and not on three. Each of them asks the others, so on 100 machines that is 50 small messages each. It was not timed.
