# Named runs

**The problem.** `--run NAME` only let hosts differ. A finished run [ran again](bugs/finished-named-run-runs-again.md), and a stopped one needed `--resume`.

## What a finished run does

| Option | For | Against |
|---|---|---|
| Treat it as `--resume`, which skips every phase | Two lines | What follows the last phase runs again. In a sweep, a late host would compete with the next run for the store. It can't serve a run before the last. |
| End the program where it joins, once the ledger says that the run has finished | A late host needs no job | The ledger says so at the last barrier. If all hosts crash just after it, the output is missing, and the command exits with 0. |
| **The second if some launcher has exited with 0, and otherwise the first** | Neither fault | The hosts must agree |

Each host knows only of its own exit. If it acted on that alone, those that had missed the end would be left without a quorum. So offers list their successes, and the opening notes in the record whether one is of the last run.
A host that knows of the success, and finds nobody, could exit at once. It stays for 20 s, since a host that does not know needs its disks for that opening.

These options were weighed by reading. Only the last was built.

## What is remembered

The list is part of the last run's record, so disks and checkpoints carry it with no new format. A sweep that is longer than the list would run again in full, since each name that is begun pushes out the next.
So the list has 1,000 names. With all their words it could take 400 KB, which every worker reads at each view change. Only the last 32 keep their words, and a full list of short names takes under 32 KB.

## What stays

A run without a name still learns which variables are each host's own, and tells a sweep's parameter from those by the hosts' earlier starts. Without that, every job whose hosts have a variable of their own would need a name.
