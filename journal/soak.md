# What grows in two hours

**Problem.** Jobs run for hours, and our tests for minutes. The mark is that memory, descriptors, disk, etcd's size and the
time of a sync end within 10% of what they were at minute 20.

    tests/promises/soak.py --folder /tmp/soak

Four pretend hosts of one worker run the promise check's client, with the launchers' etcd. It creates and drops an array
every eight epochs, and a fault strikes every five minutes. The figures are of a host that no fault strikes, since a restart would hide
a leak. Each run had a four-core VM and its disk to itself: on a shared host, the time of a sync had measured only the other load.

| Minute 20 and the end | 02d3e74 | cd5ee85, after the read-through | 852d995, with a fault every three minutes |
|---|---|---|---|
| Minutes; epochs; faults | 120; 38,003; 24 | 120; 36,632; 24 | 68; 20,778; 23 |
| A worker's memory, MiB | 28.1, 28.0 | 27.8, 27.9 | 27.8, 27.7 |
| Its descriptors | 36, 36 | 36, 36 | 36, 36 |
| A launcher's memory, MiB | 22.2, 22.5 | 22.1, 22.3 | 22.4, 22.6 |
| Its descriptors | 28, 29 | 29, 30 | 28, 29 |
| The stores, MiB | 128, 128 | 127, 129 | 129, 127 |
| A sync, ms | 14, 14 | 17.8, 17 | 15, 14 |
| Etcd's folder, MiB | 122, 122 | 122, 122 | 122, 122 |
| Its database, MiB | 0.19, 0.14 | 0.19, 0.14 | 0.12, **0.14** |
| Its descriptors | 41, 39 | 37, **41** | 34, **40** |
| Its memory, MiB | 50.1, **58.6** | 48.2, **58.5** | 52.5, **58.8** |
| Breaches of a promise | none | none | none |

The figures in bold miss the mark, so **the script fails in all three runs.** Etcd's descriptors have no trend: they move between
34 and 42 from the first minutes to the last. Its database is a few pages, and never passed 0.19 MiB.
The last commit, 20bbab0, came too late for a soak. It differs from 852d995 in one rule for resuming.

## Etcd's memory misses the mark

It levels off near 50 MiB, rises by 7 MiB or more when *another* member is replaced, and then stays at 57 to 59 MiB: in
the second hour of both long runs it never left that band, through more replacements. [recovery-at-scale.md](recovery-at-scale.md#etcds-memory-in-the-soak)
has our reading: queues that etcd allocates for each peer are untouched pages at first, and resident once Go reuses them. So
whether a run meets the mark depends on whether that step falls before minute 20. We could move a replacement there, or have those
pages touched at the start, but either would only raise the reference. We did neither.

### Whether anything of ours grows

A later soak missed the mark again, with 57 and 66 MiB. So we watched the leader of four members, while each of the others was wiped in turn, every 20 s.

| | Entries applied | The collector's goal, MiB | Resident and anonymous, MiB | Goroutines | Descriptors | Keys | Database, KiB |
|---|---|---|---|---|---|---|---|
| Before the first replacement | 6,515 | 36.3 | 27 | 149 | 59 | 6 | 64 |
| After the 28th | 31,301 | 46.3 | 57 | 151 | 58 | 6 | 72 |
| 80 s later | 35,366 | 36.8 | 47 | | | | |

The goal is 1.25 times what is live, and **it comes back to where it was.** It rose in between because etcd trims no log for a while after it has sent a database, and we gave it no rest. We use no leases and no watchers,
history is compacted every 100 revisions, and the log is cut at every 1,000 entries. Each replacement leaves 39 lines of etcd's metrics behind, and that is all.

A profile of the heap confirms the reading above. Some 22 MB of what is live are etcd's queues and buffers for its three peers. Their sizes are constants in etcd. They are counted from the start, but are resident only once they are written or
allocated again. So the resident memory climbs toward the heap's size, which does not change. Neither etcd nor Go has an option against that. We could only touch those pages at the start, which would
make every job pay for a better figure. **So the script still fails on this mark, and the mark stands.**

A soak of 18 minutes on a busy host, with 9,192 epochs, a fault every 45 s and [checkpoints of etcd's database](bugs/etcd-starts-on-a-damaged-database.md), had no breach. Etcd's memory reached 66 MiB in minute 9, and then stayed within 1.5 MiB.
The sync's time and the descriptors missed the mark too. The launcher had 138 to 149 descriptors in the first minute, 127 around the reference, and 138 to 142 in the last.

## Two things that looked like leaks

- **The launcher's status file and memory** grew in a straight line for ten minutes. That is the history of checkouts, which holds up to 160
  slices and then makes them twice as long. The file goes up and down between 50 and 100 KB for ever after. The first soak had
  not looked at that file, nor at etcd's log; the script now does.
- **The time of a sync** rose by 13% in two accelerated runs that shared one VM. It did not in the runs above.

## One thing that does grow

The soak's client calls `sync` itself. With `--style phases`, each epoch is a phase, whose results must be kept for replay. In an
accelerated run at 02d3e74, 12,000 more phases took a worker from 28.1 to 31.6 MiB, and four stores from 133 to 166 MiB: some
300 bytes a phase in memory, and as much in each of the two manifests. **Such a job misses the mark by design.** It is bounded at 1 GiB
([sync.md](sync.md#what-grows-with-a-run)). `nbody` saves about 34 bytes for each bucket in each step, and by our estimate would reach that
bound after 1,400 steps at 3 TB.

## A long `nbody` beside the client

    tests/promises/soak.py --folder /tmp/soak --nbody

The client's loop keeps no phases, so the soak said nothing about `Job::loop` or the tree codes. With `--nbody`, 17,000 bodies take steps in passes over
the store for as long as it lasts. With each of the client's faults, one of their workers is killed, is paused until the others have forgotten its step, or loses
its disk. The whole run is killed and resumed at the start and at the end.

The energy is too weak a check: a lost kick of a few bodies hides in its drift. A reference run afterwards would double the soak's length. So a twin without
faults runs at the same time, and every snapshot must have the twin's bytes.

`make dist` carries the scripts, and they need only Python. Without root, `ip` or `nft` the hosts are loopback addresses, and none is cut off.
Without NumPy the check of the client's record is slower.

Each way was tried only for three minutes, on four cores of a busy host: 1,716 and 1,616 steps, 17 and 16 equal snapshots, and no breach.
That is too short for the sizes to settle.
