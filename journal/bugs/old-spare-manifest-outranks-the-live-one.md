# An old copy of the spare manifest outranked the live one

**How it showed.** A worker was refilled, and an older copy of its `manifest.1` then landed on that file. Syncs returned, but at its next
start the disk was at the old commit, so they had left one copy. Seeds 2108489 and 2188165 of the simulator failed for this.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The head with the higher sequence number was believed, and a refill begins those numbers again. The check at each prepare read
back only the file in use.

**Fix.** The head with the later epoch wins, and the sequence number only breaks a tie. Each prepare also reads the spare file's head, and
fails the disk unless it is as the worker left it.

**Test.** `AnOldSpareManifestIsFoundAndDoesNotOutrankTheLiveOne` in tests/unit/storage/store/faults_test.cc, and
`Disks.ASpareManifestFromBeforeARefillIsNoticed` in tests/sim/directed, which stands for the two seeds.

**Cost.** One more read of a page in each prepare, beside the others. A spare head that rots restarts its worker once. The format is the
same.

**Independent check.** 12,000 new seeds of the simulator, from 5000001 on, passed. No new case was aimed at this fix.
