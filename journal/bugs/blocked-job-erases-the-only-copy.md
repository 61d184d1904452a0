# A job that could not run erased the disk that had the only copy

**How it showed.** A job ended with `no copy is within reach`, and had emptied a disk that was behind or damaged: one just restored from a backup,
say.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A worker whose disk lacked the last commit installed that commit's metadata, which erases the disk, before the block report had shown
whether the others had the data.

**Fix.** It keeps the metadata in memory, and reports its disk as empty. Disks are erased, and take their copy of the ledger's record, only if the
generation has no obstacle. A second round then waits for all of them. A disk that is behind also keeps its prepared epoch.

**Test.** `History.ABlockedGenerationLeavesAnOldDiskAsItIs`, and `test_a_job_that_cannot_run_keeps_the_disks_that_were_restored_from_a_backup`. The
simulator now audits the other disks at every erasure.

**Cost.** Protocol: one more round over the sync tree in each view change.

**Independent check.** A restored disk was still erased if the other copy was there but corrupt. That has
[its own fix](old-disk-is-erased-though-the-other-copy-is-corrupt.md).
