# A lone disk whose last record was wiped out passed for the commit before

**How it showed.** The ledger and one of two machines were lost, and the last record of the other's manifest turned to zeros. `export` and
`--rebuild-ledger` went on from the commit before, and exited with 0, although the later commit's sync had returned.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** One frame was all that told of the commit, and a page of zeros is also what a power loss before that write leaves.

**Fix.** A worker that confirms a commit names it a second time, in the last page of its spare manifest. The replay already looked at every page of both
files. If the prepare is still there, the commit counts; if that is lost too, the disk is refused as one that tells of a later epoch. The second frame is
written only once the first is durable, so it never tells of more than the log did.

**Test.** `rot_in_the_last_record_does_not_undo_its_commit[it turns to zeros]` in tests/cluster/test_lone_host.py;
`ARecordedCommitIsKnownWithoutItsLastRecords` in tests/unit/storage/store/faults_test.cc.

**Cost.** Speed: each sync waits for one more write and fdatasync, on one worker of each machine. On a busy host, empty syncs of four workers took 13 to 17 ms both
before and after, so the cost was below the noise there. The format's number stays, and an older disk is protected from
its next commit on. On very slow disks the longer wait made a confirming worker look stuck (`MachinesWithSlowDisksAreProbedButNotSuspected`). So a confirmation now has no
deadline of its own, like a prepare: heartbeats and the peer's watch on its disk bound it.

**Independent check.** A worker that died between the two records never wrote the second, and yet confirmed the commit by registering with it. The loss of its last record then
undid that commit. It now writes the second before it registers, if only one frame names the commit and the manifest is sound
(`Disks.AWorkerThatDiesBetweenTheTwoRecordsOfACommitWritesTheSecondLater`). A disk that hangs at any of the four requests of a confirmation holds no sync up for good
(`Disks.ASyncDoesNotWaitForADiskThatHangsWhileItConfirms`).
