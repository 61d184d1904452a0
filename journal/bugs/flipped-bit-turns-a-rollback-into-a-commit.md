# One flipped bit could turn the record of a rollback into that of a commit

**How it showed.** It was found by reading, and then by flipping each bit of a last record's header. With a store at epoch 2, and epoch 3 prepared and rolled back,
one bit made the manifest tell of epoch 3. A reopening would then have gone on from an epoch that was aborted. No released version had this.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The mend for [rot in the last record](lone-damaged-disk-passes-for-an-old-commit.md) believed the stamp of a frame whose checksum was wrong, if it named
the prepared commit. But a rollback's frame names the parent, which may differ from that in one bit.

**Fix.** That code is removed, and only intact frames are believed. [A second record of the commit](lone-disk-without-its-last-record-goes-back-a-commit.md) does its work.

**Test.** `NoFlippedBitTurnsARollbackIntoACommit` in tests/unit/storage/store/faults_test.cc.

**Cost.** None beyond that of the second record.

**Independent check.** A real job was made to prepare an epoch and roll it back, at the epochs 3, 5 and 6. With the ledger and the other machine gone, 1,280 bits were flipped in turn in the last frames of both
manifests, and each frame was zeroed. `ls` showed the true epoch or refused, and never another.
