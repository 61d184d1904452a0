# An independent check of resends, moves, one copy and the watch on folders

Real processes ran on a crowded host, with new seeds, and what they sent and got back was compared with a model. **No confirmed write was lost, and no read gave wrong bytes.**

| Found | |
|---|---|
| [A call that failed made an input the run's own](bugs/call-that-fails-makes-an-input-the-runs-own.md), so a resume missed its edit | Fixed |
| A folder of checkpoints that hung stopped a job whose folder is watched: 0 turns in 12 s, against 255 unwatched | Fixed |
| [A resume misses the edit of an input that the run has opened to write](bugs/input-that-the-run-has-touched-is-not-compared.md) | Fixed later |
| [A signal can interrupt `mkdir` in a watched program](../tests/known_bugs/signal-interrupts-mkdir-in-a-watched-program) | Open |
| A file that is made through a dangling link or `/proc/self`, or a socket, [stops a resume](../tests/known_bugs/own-write-that-the-launcher-misses-stops-a-resume) | Open |
| Once, a cut of a few seconds during a restore cost 60 s: "answered no request", and then a rollback and the right bytes | Not explained. A guess: one end of a control connection was gone, and a quiet control connection is never replaced. |
| Three faults of the outside check began another command without `--start-over`, so its long jobs ended with that refusal | The check's own fault, and older than 0.3.0. They now give it. |

## Resends, moves and items that are handed back

The old faults slowed no replica for just long enough. `tests/outside/slowness.py` adds connections that die, crawl or lose their replies, and links, disks and processors that slow down in turn.
The client meanwhile writes new extents, comes back to them with whole, partial and scattered writes and discards, and fills gaps in other workers' extents.

    tests/outside/run.py --prefix /tmp/prefix --folder /dev/shm/outside --only 'aimed-slow-*' 'aimed-detours-*' 'aimed-pace-*'

| In 22 jobs of 3 to 8 hosts, of which four had the old random faults | |
|---|---|
| Faults; spells of slowness | 342; 1,392 |
| Commits; reads; accumulated values | 3,020; 2.3 million; 18.5 million |
| Moves, and resent calls, in epochs that committed | 3,460 and 6,087 |
| Blocks copied for moves; moves that a second claimant recalled; repeats dropped | 17,529; 418; 1,668 |
| Disks wiped just after a sync with moves or resends, some with a power loss everywhere | 46 |
| Items that counted exactly once; items handed back | 26,040; 80 |

**Can it fail?** Four of the simulator's planted bugs were built into the real library. `move-without-delivered-blocks` and `move-not-in-recall` gave wrong reads in the first job. The other two passed at first.
`move-after-parts` needed scatters into the streamed extents, and then gave wrong reads. `resend-carried-out-twice` needed lost replies in short epochs, and then failed the job as "out of step".
So a doubled *value* was never provoked. Nor was a late write refused: that counter stayed at 0.

A second check with its own model and client ran 29 jobs of 3 to 20 hosts, with crawling connections beside drains, checkpoints, restores, racks, derived arrays, sick hosts and the default timeouts.
It had 351 faults, 4,722 commits and 790,000 reads, with 275 moves, 33 early suspicions and 16 removals of sick hosts. Two jobs ended since that check did not yet give `--abandon-store`.
Two of its four waits of over 45 s were for a sick host's trial, while the others committed. One is the 60 s above, and the record of the fourth was not kept.

## One copy, and runs in memory

| What | Faults | Result |
|---|---|---|
| 154 runs of `knn`, `fof`, `nbody` and the main job, on five pretend machines, with 202 remakes | At a random moment: one or two workers lost for good, restarts, pauses, starved workers, a disk wiped or corrupted in a running or stopped job, a second loss in the remake. An input changed, also through a map, which leaves its times alone. | The bits of a clean run, or for a changed input a refusal that says so |
| 10 runs of `nbody` in memory: individual and global steps, and an expanding box | 69 kills, pauses, stops, wiped disks and restores from checkpoints | The same bits in every snapshot |

## The watch on folders

Writes by threads, process pools, `mpirun`, daemons, `tar`, HDF5, SQLite and temporary files all counted as the run's own. Under an outer listener the launcher warns, and the job runs.
A paused launcher stops the job's commits until it wakes. [what-a-run-has-used.md](what-a-run-has-used.md#folders) has the cost for each file.

## After the last changes

At 4e8da03b: two jobs of all the random faults, three of the new ones, three of the second check, 55 runs with one copy and one in memory. None broke a promise.

## Not checked

One copy on several hosts, and so its drain; a checkpoint of such a store; full disks during a move; moves on over 20 hosts, or under sanitizers; a real NFS mount that hangs; most of the old aimed jobs of the outside check.
