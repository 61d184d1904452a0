# What the job waits for between its loops

[full-size.md](full-size.md) found 41 s of short phases, and 12 to 24 s around each save and each end of a loop. Its samples came once a second, so it could not say what a sync of 0.6 to 4 s had waited for.

## The question for 100 machines

On one host a short phase takes 20 to 150 ms, with no step standing out, since its network and its one disk are equally quick for all. On separate, busy machines: is a short phase slow in its body, its drain,
its prepare or its rounds, and is it the same machines each time? And what do the last items and the last drains of a loop wait for? With `EPOCHARRAY_LOG=debug` each worker now logs those times, and `bench/timeline/syncs.py` makes a table of them.
Sets of 8 have had no tails, so this takes 100, with the full share each, as far as the end of the first step.

## What they showed

At 075644ba with [even-disks.md](even-disks.md): 11.33 billion points, two threads and 4 GB on each machine, one run. The load took 73 s, the sort 70 and the first step 125.

| | Seconds | Of that |
|---|---|---|
| Ten phases before the load | 3.6 | Their bodies 2.5. The three that only drop an array: 0.06 each. |
| Five between the load and the sort | 1.9 | Counting the buckets 0.9 |
| Five after the sort | 1.4 | |
| The load's first save, after 5 s | 3.7 idle | Most threads had paused at 5.3 s. The last item ended at 7.7 s, and the last drain a second later. |
| The sort's only save | about 9 of slow work | An item that had written was handed back at 54.6 s, and asked for a save. Getting ready took until 63.7 s. That item then took 0.45 s, on the same machine. |
| The first step's eight saves | 0.3 to 1 each, but 3 for the last | That one came when only 157 of 5,700 items were left. Stolen items hold the gate longer than those by which its cost was judged. |
| The tails: load; sort; step | 2.5; 7; 9 | A stolen item takes twice as long as another: 3.7 s for 1.8 in the sort, and 6.2 for 3.6 in the step. The step's last one took 9.6 s, behind a link that had just become slow. |
| Idle cores while the work flowed | | 17%, 16% and 9%. A tenth of the machines had under 7% left, and the others waited for those to take their writes. |

**No short phase waited for a disk.** The longest prepare of 100 machines took 10 to 80 ms, also right after the load, and the usual one under 5. A sync with nothing in it took 60 to 110 ms.
The slow ones were slow in their bodies, and the same starved machine was last in half of them.

`bench sync` took 100 ms on those machines, and 323 for the slowest 1%. The writer's first contact with an arbiter took 21 ms, the rest of the drain 20, the wait for the last prepare and its round 35, and the ledger 10.
The usual prepare took 1.2 ms. The last one was nearly always on one of three machines, which were also the last to hear of a commit, so their processors are the likely cause and not their disks.

**What only 400 have.** The load's runs have a part for each machine, so its commit lists 2.1 million extents there, and 0.34 million among 100. Built and timed alone, those lists take 14.4 MB.
The root and each of its children send them to 20 machines in turn, which is about 4 s at 150 MB/s. Merging them takes the root 1.1 s, mostly while it waits anyway, and applying them takes each worker 0.4 s.
With more than 256 of these VMs, a packet to a peer that has been silent for half a minute can also take seconds. That may be why phases that meet new peers took four times as long among 400.

## What was changed

| Change | By itself |
|---|---|
| **No cheap save among a loop's first and last items:** until half of the threads have ended one, and once fewer than two rounds wait. Their holds say little about the cost. A loop that has been aborted still saves. | Would have spared the run above 3.7 s in the load, and about 3 in the step. |
| **No overdue save that the loop's end makes worthless.** A save protects only against a failure before that end, so it must cost less than the unsaved time, times the time left, over 600 s. After 180 s it comes anyway. | Among 400, the load would have saved after about 90 s, shortly before its end. By the figures of [full-size.md](full-size.md) that is 12 s. |
| **A loop's last sync counts as a dear save,** if it takes over 2 s. Otherwise the sort would find out by a save of its own what the load no longer shows. | About 12 s among 400, likewise. |
| **An item that is handed back asks for no save.** If it has written, it waits for the end of the others, and is handed back only if it is one more round late. | About 5 s in the sort above. |
| **A round's messages travel deflated from 16 KiB on.** | The load's lists among 400 shrink from 14.4 MB to 1.6, in 16 ms. That should save 3.5 s. |
| **While a sync waits, a stalled replica is left after 1 s,** and not 2. | In the simulator such a sync ends a second sooner. A disk that stands still holds up its own prepare all the same. |
| **A thief reads its victim's extents from their backups,** unless those answer far later. The victim is behind, has all its thieves' reads and writes, and hardly has those blocks cached. | Not shown: on a busy machine the rig's step took 18.1, 23.2 and 38.9 s without it (equal hosts, `cpu`, `moving`), and 18.9, 24.4 and 32.3 with it, in one run each. |

The seconds in that table are read off the records or counted. **None of these changes has run on separate machines.**

On the rig, all of them together: 21e53a53 against 2bbf92f7, in three alternating runs of eight jobs at once on a quiet machine of 32 cores. These are times over the ideal, and all digests were equal.

| | Before | After | Mark |
|---|---|---|---|
| Equal hosts, s | 40.4 to 43.7 | 40.7 to 43.4 | |
| `link` | 1.16, 1.18, 1.18, 1.17, 1.18, 1.18 | 1.16, **1.48** with two rollbacks, 1.17, **1.38**, 1.27, 1.15 | 1.3 |
| `mixed` | 1.13, **1.36**, **1.35**, 1.26, 1.27, **1.33** | 1.27, 1.14, 1.16, 1.20, 1.22, 1.19 | 1.3 |
| `cpu` | **1.28**, 1.11, 1.15 | **1.16**, 1.12, **1.18** | 1.15 |
| `disk` | 1.10, 1.13, 1.08 | 1.02, 1.06, 1.09 | 1.15 |
| All eight jobs' seconds | 444, 430, 421 | 435, 423, 417 | |

So `mixed` is better, the sum is within its range, and **`link` was worse in three jobs of six,** each time in the step. The likely cause is the second wrong guess below, which was mended afterwards and **not timed again.**
The other suspect is the thief, which may turn to a backup behind a slow link whose weight has come back. `moving` still misses its mark of 1.5: single runs on a busy machine gave 1.53, 1.68 and 1.69.
The rig's passes are too short for any save by time, so it does not show those rules.

**Wrong guesses.** An item that had written first had to be two more rounds late. But the estimate of an item's rest is at most four rounds once it has used its usual CPU time, so one that stood still in its writes was never handed back.

And the rule on a loop's end first held for cheap saves too. A pass of 6 s on one host would then never have saved, although a save there costs 50 ms.

## Not done

| | Would save | Why not |
|---|---|---|
| Merging the phases that only drop or create an array into their neighbours | 5 of 27 short syncs, of 0.06 s each among 100 and about 0.2 among 400 | A replay goes by the phases' names, so no large run that an earlier release has stopped could be resumed. |
| No wait for the prepare of a worker whose blocks don't change | At most 25 ms of 100 | An opening relies on every member's prepare record to find a commit, and a disk without one counts as behind. The gain would not reach the mark, and no short phase of the job waited for it. |
| Smaller buckets, or shorter last runs | Half of the tails | Other buckets give other bits. Each further run adds 400 extents to the load's commit, and a piece to every bucket. |
| For each cell of the load's routing grid, a tree of only the planes that cut it ([unmerged/pruned-planes.patch](unmerged/pruned-planes.patch)) | Nothing | With 22,400 buckets a clustered point descends 13 levels from the grid, in 48 to 57 ns. The pruned trees take 3 MB and miss the cache: 83 ns. With 5,700 buckets it was 40 for 37, and with 224 it was 16 for 15. All of the routing is about 5 s of the load. |
| Merging the children's lists at the root in pairs | About 1 s, once | Too little for another order of merging in every round. |
| Handing back a run of the load while it is written | 3 to 5 s in the rig's `link` | It would have to discard what it has written, or the thief would send its copies through the slow link. Among 400 the further sync and item would take about as long as they save. |
| Touching the cache's memory during the phases before the load | About 3 s | Fresh pages took 12% of a machine in the load's first 28 s. Not tried. |
