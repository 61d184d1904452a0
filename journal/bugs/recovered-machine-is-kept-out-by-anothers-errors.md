# A machine that was well again was kept out by the errors of another, until the job failed

**How it showed.** One of three disks could not be read for half a second, and then a second one failed for good, with no commit between. The job ended
with "12 attempts at epoch 0 have ended in errors", although two sound machines were there.

**Found by** the simulator, with seed 8301395.

**Cause.** After an error, a view change excluded every machine that had had two errors since the last commit. That left one machine, which can't commit.
Both then backed off, and the bad one always came back in time to have the sound one excluded again.

**Fix.** If only one machine would be left, only the machine of the latest error is excluded (`machines_with_errors`).

**Test.** `Retries.AMachineThatIsWellAgainIsNotKeptOutByTheErrorsOfAnother` in `tests/sim/directed`.

**Cost.** If both machines are bad for good, they use up the twelve attempts sooner. If every machine has had two errors, none is excluded, as before.
