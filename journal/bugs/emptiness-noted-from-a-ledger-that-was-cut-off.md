# A host dated its emptiness by a ledger that had been cut off

**How it showed.** Only in the model. A and B made the last commit, and both were wiped. B's launcher read an older job's ledger, and noted that it had been empty since that job's last commit.
So B did not count among the empty hosts, and C opened the store at its own old commit, where it should have asked the operator.

**Found by** adding `launcher.empty` to tests/model/opening.pml.

**Cause.** A read of an older ledger says nothing of when it was made.

**Fix.** The note counts only if it is from the ledger of the opening's base. An empty host notes it again for each new ledger.

**Test.** `AnEmptyHostIsExcusedOnlyByTheBasesOwnLedger` in tests/unit/recovery/reopen/opening_test.cc, and `NOTE_FROM_ANY_LEDGER_COUNTS` in the model.
