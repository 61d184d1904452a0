# An old store's unreadable manifest passed for the spare

**How it showed.** A store of ac2ff59 had lost its ledger and one of two machines. Every read of the other's manifest in use failed. `export` wrote epoch 2 for epoch 5,
with a note about a corrupt head, and exited with 0. No released version had this.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** [A spare may be unreadable](unreadable-spare-manifest-stops-a-rebuild.md). If the file in use can't be read at all, the replay takes the other. Only the
[second record of a commit](lone-disk-without-its-last-record-goes-back-a-commit.md) shows that this one is out of date, and ac2ff59 wrote none.

**Fix.** A manifest's head says that its writer makes such records. Beside a head that does not, an unreadable file is an error, as it was before.

**Test.** `AnOlderVersionsSpareIsNotTakenForAnUnreadableManifestInUse` in tests/unit/storage/store/faults_test.cc.

**Cost.** Format: one field in the head, which older versions ignore. An old store's spare must be readable until a job has run on it.

**Independent check.** Stores of ac2ff59 were left as they were, listed by a job of this version, or given more commits by one. The ledger and a machine were removed, and each manifest
was made unreadable in turn, on one worker and on both. In all 30 cases `ls` showed the last commit or refused.
