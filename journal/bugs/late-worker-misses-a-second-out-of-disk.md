# A worker that was busy, paused or restarted missed errors that the program had caught

**How it showed.** A program that calls `sync` itself caught `OutOfDisk` twice, and took a quarter of the rows each time. A worker that was busy got only the first error,
and one that was restarted got none. One commit then held 1,250,000 rows of one rank and 5,000,000 or 20,000,000 of another, and the job exited with 0.
A program of phases failed with "the workers are out of step". So did one in which a worker died between a caught error and the next saved phase.

**Cause.** While a failure was unseen, `AbortState` queued a later one only if it was `JobFailed`. And the ledger has only the last generation's cause, so a worker that was away never learned of the others.

**Fix.** Each worker keeps a `FailureLog` of every kind. Each block report passes on the longest list since the last commit, and a worker adds those that it lacks.
It withholds them until its program has caught up: at the first phase that is not saved, at `recover`, and at the latest in `sync`, which so can't commit while one is missing.

**Not chosen.**
- Comparing the counts in each sync. That is safe, but a restarted worker would then end every job that has caught an error since its last commit.
- Keeping the list in the ledger. If all workers start again, they would be told of a full disk that has since been emptied.
- Throwing at the `recover` that ends the setup. The documents ask for that call before the loop, outside the program's handlers.

**Tests.** `CaughtErrors.*` in tests/sim/directed, and tests/python/test_caught_errors.py.

**Cost.** A worker that has missed a failure aborts one more attempt, just as it begins. Of more than 16 missed failures, the oldest arrive without their messages, and of more than 1,024 as `JobFailed`.
In a job that only reads, no commit divides the failures, so a restarted worker there still learns only of those before a phase that has ended.
