# A second absence in a long epoch got no wait

**How it showed.** A block's copy was corrupt while the machine with the other one was away. The job waited, and went on when it came back. When the same happened later in that epoch,
the job ended at once with `DataUnavailable`, although the machine was away for less than `--unavailable-timeout`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** `DownReplicas` had one deadline for an epoch, so that retries could not prolong the wait.

**Fix.** It notes whom it waits for. Once one of those workers is a member again, the next wait has a new deadline. Retries during one absence still share theirs.

**Test.** `Disks.ASecondAbsenceInALongEpochIsWaitedForToo` in tests/sim/directed.

**Cost.** None.

**Independent check.** In the simulator, with two workers on each of three machines, one machine's blocks rotted three times in one epoch while the other two were away in turn. All 25 jobs waited each time.
When the third absence outlasted the timeout, all 25 got `DataUnavailable`, so the wait is still bounded.
