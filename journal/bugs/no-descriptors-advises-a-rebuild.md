# A program that used up its descriptors was told to rebuild a sound ledger

**How it showed.** On one host, every worker ran out of descriptors in the middle of an epoch. The job ended with "can't reach the ledger: ... Too many open files",
and printed a command with `--rebuild-ledger`. A plain `--resume` finished the run.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** On one host, every ledger that was out of reach counted as lost.

**Fix.** With that error the advice names `ulimit -n`, and the command resumes.

**Test.** `Advice.ALackOfDescriptorsIsNoReasonToRebuildTheLedger` in `tests/unit/launcher`.

**Cost.** None.

**Independent check.** The test fails without the fix.
