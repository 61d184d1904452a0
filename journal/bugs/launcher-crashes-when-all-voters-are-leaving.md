# A launcher crashed when every voter of the ledger was leaving

**Found by** rerunning the script of [replaced-hosts-begin-a-second-store](replaced-hosts-begin-a-second-store.md).

**How it showed.** All listed hosts had been drained, and were started again beside the added ones. They got the new ledger's members before they learnt that they were drained. The first ended with SIGSEGV.

**Cause.** With no voter staying, `plan_reconfiguration` wanted one more, and took the first of an empty list of spares.

**Fix.** It waits for a spare. That costs nothing.

**Test.** `VotersThatAreAllLeavingWaitForASpare` in tests/unit/ledger/agent/reconfiguration_test.cc.
