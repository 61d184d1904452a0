# Going by each worker's pace

**The problem.** With the weights, queues and moves merged, slow links still took 1.56 times the ideal on the rig, and moving slowness 1.74. On 400 machines the cores were idle for a third of the load and the sort.
A trace of when each host began and ended each item showed that the job no longer waited for blocks, but for single items and for saves:

- A weight says little about an item. A host of weight 0.29, just above the limit, began one at the end of a step, and all waited 12 s. Hosts that had recovered sat out for 15 s, until their weights had.
- An item was handed back only at the tail, and through a save.
- Every save stopped everybody until the slowest worker had reached a safepoint and flushed: for 4 to 10 s on the rig, and 12 to 24 s on 400 machines.

## The rules

| Rule | Where |
|---|---|
| A worker's *pace* is its items' CPU time over their wall time. Its slowdown *s* is the job's pace over its own. Without recent items it goes by its weight. | `ItemClocks`, `Outlook` |
| It begins an item only while each thread has 1.5 (*s* − 1) more items waiting. So a slow worker works early in a loop, and shows there whether it has recovered. | `Outlook::is_behind` |
| An item is handed back once its rest would take two rounds longer than the loop. If it has written nothing in this epoch, thieves can have it at once. | `LongLoop::hand_back`, `WorkQueue::put_back` |
| Before a save all pause, and poll until all are ready. One that has waited longer than it needs to get ready goes on meanwhile. | `LongLoop::get_ready` |
| A save is overdue after √(2 × its cost × 600 s), within 30 and 180 s. A cost above 2 s is remembered for later loops, unless their items mostly overlap saves. | `is_overdue`, `SaveGate` |
| A replica of low weight is left after 0.5 s in place of 2. So is the writer's own disk. Such a machine relays no blocks. | `Flights`, `Routes`, `BlockServer` |
| The backlog follows the writer's own rate, and not the time for which one late replica holds it up. | `Writer::is_at_own_limit` |
| A scattered read takes few more blocks from an owner than from a backup, and turns to the other replica after a second. A thief that has found items does not wait for the slowest answer. | `ScatteredReads`, `WorkQueue::poll` |

**Why CPU time, and not the time of items.** Items differ in size, and one of 10 s tells only when it ends. The pace does not depend on the size, and also says how much of an item is done.
Linux leaves stolen time out of a thread's CPU time if it has `CONFIG_PARAVIRT_TIME_ACCOUNTING`. Without that, only the weights show a starved machine.

## What each step gained

`bench/stragglers/run.py`, 16 hosts, as time over the ideal. Each row adds to the one before. **They are single runs on a machine with a load of 50 to 100 on 32 cores.** The same build's `link` varies from 1.15 to 1.6, by whether a slow host begins one more item.
So the traces say more than the figures about which change removed which wait.

| | `link` | `disk` | `cpu` | `mixed` | `moving` | Equal hosts: s; bytes a point |
|---|---|---|---|---|---|---|
| The mark | 1.3 | 1.15 | 1.15 | 1.3 | 1.5 | |
| Weights, queues and moves, without the judge | 1.56 | 1.25 | 1.14 | 1.53 | 1.74 | 43.4; 132 |
| The pace, and thieves that don't wait | 1.35 | 1.12 | 1.30, with a rollback | 1.40 | 1.71 | 44.0; 138 |
| Quicker moves, also off one's own disk; the backlog | 1.22 | 1.03 | 1.11 | | 1.97, with a rollback | |
| Getting ready for a save | 1.35 | | | 1.23 | 1.52 | 42.0; 133 |
| Relays; a slow link counts for more; own items outweigh the weight | 1.61 | | 1.09 | 1.60, with two rollbacks | 1.59 | 41.5; 136 |
| A low pace needs the weight's word; a slow link is remembered | 1.15 | | | 1.23 | 1.44 | 41.2; 138 |

Three runs each on a quiet machine of 32 cores, eight jobs at once. All digests were equal.

| | `link` | `disk` | `cpu` | `mixed` | `moving` | `connection` | Equal hosts over 0.3.0: time; bytes |
|---|---|---|---|---|---|---|---|
| Before the last row above | 1.36, 1.51, 1.15 | 0.99, 1.14, 1.02 | 1.07, 1.08, 1.06 | 1.27, 1.22, 1.63 | 1.57, 1.49, 1.55 | 0.98, 1.03, 0.96 | 1.09, 0.97, 1.10; 1.04 to 1.06 |

So `disk`, `cpu` and `connection` meet their marks, and `link`, `mixed`, `moving` and equal hosts did not in every run. The last row's changes were made for those, but have only the single runs above.

In the simulator, which has the weights and the thieves but not the pace, one machine in eleven has an eighth of its link, and every 20 s those are others. 44 machines took 1.29 to 1.37 times the ideal, and **400 machines 1.36** (62.6 s if equal, and 92.8 s).

## On 400 machines

One run, before the last row above, the new interval and the spreading of scattered reads. It took 738 s, or 1.17 par, with right answers and no rollback but for the destroyed machine. The cores were idle for 32% of the time, but only for 10 to 15% while work flowed.

- **Each save in the load and the sort left the cores idle for about 12 s,** where the rule had reckoned 1 to 3. It had used the mean wait for a thread, but all wait for the last of many hundreds, and then for the slowest of 400 disks.
  Getting ready did not cure that: among 400 workers that have gone on, another is slow. Hence the longer interval, and the factor ln(threads / 16) for a job's first save.
  A step's saves cost only 1 to 4 s, since its items overlap them. So a step does not inherit the sort's cost: it would hardly save at all, and a failure would lose minutes.
- **Each step ended with 12 to 20 s of idle cores.** In two of three a save came just before, which may have been for items that were handed back for no reason (see below).
- **The sort's tail ran at half pace for 45 s,** and single calls waited up to 15 s for one disk. A stolen bucket is thousands of pieces on its home's disk, 18 machines steal from it, and such reads had no hedge. About 15% of the buckets were stolen. Hence the spreading, and the hedge.

None of these cures has been measured on 400 machines.

## Wrong guesses

- **A low pace shows a slow machine.** On equal hosts, workers that waited for each other at the end of the sort handed back their items, which cost 2 s of 12. Now a machine of full weight acts on its pace only if its items mostly compute, or stand still.
- **The job's pace can forget too.** At a tail only the slow worker still runs, so it became the standard. The job's pace is now that of the whole loop.
- **Thieves that give up for good leave one of them alone with half a queue.** So the victim kept shares for all of its thieves. With 64, 150 and 400 simulated machines, one of them stuck, the loop took 13.0 to 13.3 s with that, and 12.5 to 13.0 without.
  Distances that are powers of two overlap enough. It was one more field in `Steal`, and a divisor in `give_half`.
- **Backups should avoid a disk from 1.02 times the median on,** in place of 1.1, to keep the fullest disk down. That is an attraction to the empty ones after all: `herd_test.cc` gave them 1.16 to 1.40 times their share.
- **Quicker moves can only help.** They let a commit through now and then, so a machine with a very slow disk ran up its debt later, and was then drained through that disk. It is now left out by an abort, as behind a bad link.

## What is left

[even-disks.md](even-disks.md) has since taken up item 1, and [waits-at-size.md](waits-at-size.md) has changed when a loop saves.

1. **The fullest of 400 disks held 1.19 times the mean,** and 1.13 times the median, where 1.1 is wanted. Its quota was far away, so the rule on disks that fill ahead was not at work.
2. **A save is still a barrier.** It would cost little only if the work of the next epoch could go on during the drain and the commit.
3. An item is handed back only at a safepoint. Behind a slow link one read can take 10 s and more, and what an item has written must still leave. That is the load's tail in `link`, and most of what `moving` loses.
4. A stolen bucket is still written to its home, unless that has a low weight.
5. The weights seem to be noise while the job makes few calls: up to 133 of 400 machines were below 0.25 between the load and the sort.
6. The `Outbox` waits for all replicas of a batch, and parts can't move. The main job has few. A replaced connection keeps its buffers at the peer until its reset arrives.
7. The simulator's loop has neither the pace nor the getting ready. Both are hints, and have tests through `LongLoop` on real workers.
