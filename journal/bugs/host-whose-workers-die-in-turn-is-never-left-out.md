# A host whose workers died in turn was never left out

**How it showed.** On one of four hosts, the oldest of four workers was killed every 3 s, and phases took 5 s. Nothing was committed in 100 s.

**Cause.** Crashes were counted by worker. The third of one worker excluded only that one, and cleared the counts of the others.

**Fix.** They are counted by machine too. The third since the last commit excludes all of its workers, if two other machines are left. The same job then makes two steps in 18 s.

**Test.** `Transitions.AMachineWhoseWorkersCrashInTurnIsExcludedIfTwoOthersAreLeft`.

**Cost.** Three unrelated crashes on one host, within one phase, now cost the rebuilding of its copies.
