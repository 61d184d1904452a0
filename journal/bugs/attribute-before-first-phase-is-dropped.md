# An attribute or a reduction before the first phase was dropped

**How it showed.** A C++ program set an attribute and a sum, and then ran its first phase. Neither was saved, and the exit code
was 0. After the first phase the same calls threw.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** They were allowed while the program might still call `sync`, and the first phase cleared them. Only Python had a guard
of its own.

**Fix.** `Rules` notes that the epoch holds a contribution, and the first phase or loop then throws UsageError. Python's guard is
gone.

**Test.** `Phases.AContributionBeforeTheFirstIsRefusedAndNotDropped` in tests/cluster/programs/phases.cc.

**Cost.** Such a program now gets an error, and must move the call into a phase.

**Independent check.** An attribute, a sum, a gather, one worker's maximum and an accumulator each came before a phase, a creation, a loop and an
export, in Python. All 20 programs got an error.
