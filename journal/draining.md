# Draining hosts

**The problem.** A host could leave a job only by failing. That cost an epoch, two hosts that shared a block could not go together, and a later
start waited for them. What must hold: `drain` exits with 0 only once a commit without the leavers is confirmed on machines that stay, and their
members of etcd are removed.

## The design

| Option | Commits that it waits for | |
|---|---|---|
| The leavers stay members for one generation, and the next generation's commit is the one without them | 3 | The model's order ([opening.md](opening.md)). If most hosts leave, the rest are no quorum of the second commit. |
| The leavers serve from outside the list of members | 2 | Calls, leases and failures would need a second kind of peer. |
| The workers make empty commits of their own | 0 | Programs count their steps by epochs. |
| **The leavers stay members for one generation, but are not among the machines of its commit** | 2 | One line in `machines_of_members`. The rest is a join and a repair. |

Only the last was built. Spin's model has no such members; the job simulator has. It checks each drain's end against the disks, and wipes the leaver in that instant.
`drained-before-confirmed` and `launcher-leaves-with-its-vote` are the planted bugs for the two halves of the rule.

## The time

The roofline is one copy of the leavers' bytes, and the mark is twice that. `tests/promises/time_drain.py` drains 3 of 12 pretend hosts in the main job's first
step, and wipes them. Just before, it copies their 1.2 GB with `dd`, beside the same job. All hosts shared one disk, and **other work kept the 32 cores at a load of
about 150,** so these runs say little about a quiet machine, which we have not measured.

| Seconds | Plain copy | Drain | ... of which the slowest worker copied | Ratio | Aborts |
|---|---|---|---|---|---|
| **With the repairs' reserve of buffers** (the first run on an earlier commit) | 3.5, 3.1 | 12.7, 10.5 | 9.8, 7.9 | 3.6, 3.4 | 0 |
| With up to a sixteenth of the cache besides; committed, and removed again | 3.8, 3.4 | 9.9, 9.0 | 7.1, 6.2 | 2.6, 2.6 | 0 |

**So there was no abort, and the job's checks passed, but the mark of 2 is missed.** In the one alternating pair, more buffers took the drain from 10.5 s to 9.9,
which that load could explain. They are worth another try on a quiet machine. About 2.7 s are not copying: a long loop asks once a second whether to save,
and a drain needs two saves and two view changes. The copies go block by block, with a checksum and a signature each, where `dd` moves a MiB at a time.

## What was wrong at first

- The commit waited 20 s for as many voters as the job had machines, while the controller was removing the leavers' voters. It now counts those that stay.
- Launchers with an old list of members took the removed ones for ended, gave the ledger up, and so caused an abort.

## Limits

- A copy that is made can be freed only by a commit. So each worker checks its room before any is made, by the size of its last epoch. If a disk fills all the same,
  the drain is refused and the epoch is tried again. The copies then keep their room until that epoch commits, so it may fail for lack of disk. No test aims at that case.
- A job that commits nothing, or has fewer than two commits left, drains no host.
- A start without the first listed host, drained or not, waits up to 5 s before another coordinates.
