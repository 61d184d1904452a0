# A pause of a few seconds ended a job whose disks were nearly full

**How it showed.** Three machines had room for the job, and two had not. With default options, one was paused for 4 s, and the job ended with `OutOfDisk`. At cf3b00f3 that pause aborted nothing.

**Found by** [an independent check](../check-of-syncs-and-drains.md), before any release had it.

**Cause.** The machine was given up after 0.7 s. The others then ran out of room, either for its copies or for new blocks, and `OutOfDisk` is never retried.

**Fix.** A worker gives no machine up early unless it has room for its share of that machine's copies. And a worker whose disk fills up gives such a machine the rest of the failure timeout, and only aborts the epoch if it comes back.
It also gives its unused space back. Without that its disk still looked full, and the retry put everything on the machine that had returned.

**Test.** `NoMachineIsGivenUpEarlyIfTheOthersLackRoomForItsCopies` and `DisksThatFillUpDuringAFalseAlarmEndNoJob` in tests/sim/directed/early_suspicion_test.cc.

**Cost.** A job that can't spare a machine's disk notices its loss after 5 s, as it did before.
