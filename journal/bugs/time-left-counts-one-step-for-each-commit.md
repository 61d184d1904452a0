# The time left of a small `nbody` run was thousands of times too long

**How it showed.** A million steps of 500 bodies ran at a pace that would take 27 minutes, and the progress line said 1,219 hours.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A small run takes up to 4,096 steps in one phase, and reports them all after its commit. The first was given all of that time, and the others were taken for replayed.

**Fix.** All work that is reported between two commits counts as one sample. Only work before the first sample is taken for replayed.

**Test.** `RunPace.CountsAllStepsOfOneCommitButNoneThatWereReplayed` in tests/unit/monitoring/monitoring_test.cc.

**Cost.** None.

**Independent check.** A resumed run of 300 bodies took under a minute on a busy machine. At 10, 20, 30, 40 and 50 s it said that 42, 37, 27, 15 and 4 s were left.
