# Going from 8 machines to 400

The figures are in docs/scaling.md and in scaling/results.jsonl. This is what each step showed.

## 8 machines: the sort fetched whole blocks for small pieces

The first run took 53 s to sort, and fetched 2.5 times the points. `get_scattered` sends only the
bytes that are wanted, while the holder still reads the whole block from its disk, which is ten times
faster than the network. In full runs before and after, the sort went from 55.6 s to 43.6 s.

## 100 machines: three hot spots, one behind the other

1. **Askers that came back.** The first gravity step had not ended after 140 s, when we stopped it. One
   machine was sending 218 MB/s and receiving 21, while the median machine was 42% busy. It owned the top
   of the tree. We had ruled that a worker who asks for a block *again* is served directly, because its
   fellows have probably evicted it too. That is true of eight workers and false of a thousand: among so
   many, somebody always has it. Now askers are forgotten after 10 s, and those who come back are
   redirected like the others (21996ce). The step took 93 s.
2. **Warm regions.** Three other machines then sent 144 to 216 MB/s, and those that we sampled besides
   under 20. No one block of theirs was hot; we take them to have held the heaviest halos, which everyone
   opens. A machine's backups are spread over many others, so a worker now asks the backup when the
   owner's machine answers more than twice as slowly (20c1d95). In a sample of all machines afterwards,
   they sent 47 to 157 MB/s and none was more than 12% idle. **It is not shown to be faster:** that run
   was on other machines, and its steps took 104 and 94 s.
3. **The sheer volume,** 1,060 GB a step for 230 GB of points, is what is left. Half of a worker's time is
   waiting for reads. To try next: keeping evicted remote blocks on the local disk, which a count on one
   host says would save 45% of the fetches between machines; one fetch for each machine; and sending a
   source's 16 useful bytes, not its 64.

## Aborts with nobody lost

Three times in two runs of about ten minutes, one worker found one other silent for 5 s. None was a
neighbour in the tree. We do not know whether a link was really down or a new connection's first packets
were lost, but with a million pairs either will happen. A dead machine is found by its tree neighbours
anyway, so other links now get three timeouts in a job of more than 16 machines (f423312). One run of the main
job on 98 machines since then had no abort.

## A real partial cut

One machine came up unable to reach about a third of the others. The job aborted six times, in 65 s,
before it excluded that machine. As we read the logs, its first three quarrels were all with the same
neighbour, and of two equal sides the wrong one went first. An excluded machine returns after 40 s at
most, and then costs three more aborts, so an operator should still take it out.

## Smaller things

What was done about these is in [recovery-at-scale.md](recovery-at-scale.md), and about the cut above in
[partial-cuts.md](partial-cuts.md).

- Under random faults on 98 machines, two machines that had been cut off rejoined, and then were part of
  three more aborts, each after 15 s of silence on one link. One epoch took over a minute. We did not find
  out whether those links were still down.
- After the destroyed machine, the list was closed without some workers that were alive. The job found data
  unavailable, let them in, and went on 5 s later. The window for registering does not grow with the job.
- A second job with a new folder, started straight after the first, adopted the first one's ledger from
  launchers that were still ending. That stopped the rehearsal of `mixed`, `sync` and `hot` with 4 GB
  caches. It is mended (journal/ledger.md), but that rehearsal has not been repeated.
- Hosts with different builds are not told apart unless their protocol versions differ.

## 100 machines again: from 516 s to 238

Above, we blamed the volume of gravity's fetches on the number of regions, and proposed to cache or shrink
them. **That was wrong.** The median planes had sliced the halos into sheets, so a point's near field no longer fitted
in the cache. Both cures that we had proposed were built, and neither shortened the job (remote-blocks.md).

| Seconds | before | after | What did it |
|---|---|---|---|
| load and first sort | 119 | 66 | first-sort.md, compression.md |
| neighbours | 32 | 23 | trees-shape.md, cache-policy.md |
| gravity, three steps | 258 | 111 | trees-shape.md |
| two sorts and the drift | 108 | 39 | trees-passes.md, compression.md |

These changes were made side by side and not timed apart at this size, and the two runs were on different VMs.
The smaller things above are mended in recovery-at-scale.md.

- **A gain that cost elsewhere.** The tree for hot blocks took `mixed` under its mark, which only a thousand
  workers showed (hot-blocks.md).
- **A check that we spoiled.** Of a first run under faults on 99 machines, one host's records were not collected
  before the machines were released. The checker needs them all, and said so: that run shows only that the other hosts
  ended well. docs/scaling.md reports the next one.

## 400 machines

The load, the sort and the search ran at the first attempt, in about the time of their rehearsal on 8 machines
(docs/scaling.md). Two fears were unfounded: the sort's single level, in which everyone reads from everyone, did
not suffer as it had among 1,000 small workers; and first packets were not slow enough to matter.

Our script did fail. It decided on a second, longer `bench sync` from a line that only the first host prints. That
host started it alone, while the others emptied their folders for `mixed`. It waited, and said that there was no ledger, which
was right. But when it then came to `mixed` too, **the others, who had waited for over two minutes, had not
started 40 s later.** We started all of them again. They would never have started: they had adopted the old
store's ledger on the first host's word, and it then adopted it on theirs. That is
[mended](ledger.md#what-went-wrong), and has been tried with 400 launchers on one machine, but not on 400 machines.

## The second round: par on 8 machines, and not on 100

Single runs; scaling/second-round.jsonl has them. scaling/eight-machines.jsonl has those of 60179fd, which was no faster than 973ad02.

**Where the cores go.** With one worker on each of 8 VMs, 39% of the core-seconds were the program's, 18% idle, and the rest went
to moving bytes. So we cut crossings ([delivered-runs.md](delivered-runs.md)), packets ([fewer-packets.md](fewer-packets.md)), arithmetic
([less-computing.md](less-computing.md)) and the waits at barriers ([saving-by-time.md](saving-by-time.md)).

| Also tried, on 8 VMs | Result |
|---|---|
| Four threads on two cores, to hide the waits | 135 s against 130. The cores idled a quarter less, and switched more. |
| Four times the read-ahead | A quarter fewer misses, but the solver's cache of cells overflowed, and the steps took 5 to 9% longer. |
| A coarse walk that fetches the halo of the next 260,000 points (9a085aa) | A quarter fewer misses, a tenth less waiting, and 88.9 s against 88.8. The misses that are left come in bursts, for the nodes of distant buckets. |
| Cubic in place of BBR, between bare sockets | The same rates. |

**What 8 machines could not show.** On 100, our brute-force check, which only computes, took 1.6 times as long for each point, and par was
1.26 times as long: the VMs crowd each other. Beyond that:

- **Saves wait for the slowest.** Every 5 s, a save cost 1,000 workers 1.3 s. The default interval now grows with the logarithm of the threads. That
  halved the saves and gained little, because most of the waiting turned out to be at the end of the pass, for single workers that
  lag by 7 or 8 s. It also makes a loss dearer: 24 s, where we had estimated 15. The phase after a loss waits for the repair, and so is
  longer than planned when the next loss comes.
- **Stolen buckets became islands.** 6% of the buckets changed machines in each step, stayed there, and had halos of their own ever after.
  A thief now sends the moved points home with `place` (dde7d8e). The last two steps fetched 208 GB and not 265, and the job took 313 s and not 323.
- **Small caches thrash.** A worker of 128 MB loads 14,000 blocks in a step, of which 3,600 are its own. On 8 machines it loads 8,000. Fetches rose
  from 94 GB a step to 142 between b13b48c and 2715f80, and we have not found which change did that. 9 MiB that the search took from the
  cache in every step was a part of it, and is given back where there is no search.
- **A worker 72 MiB beyond its cache,** in the steps and only at this size. Bounding the sources that scattered targets hold open (bfe31b0) did not cure it.
- **`mixed` is bound by small packets.** It moves a tenth of the bytes that it did, but makes as many requests, and a checkout takes 24 us of CPU
  against 9 on 8 machines. For the first 30 s it also makes a million connections.

To try next: finer items at the end of a pass; the lagging workers' buckets, which are probably the sparse ones; backups on the machine across a
region's face, which would make much of the halo local; and asking one worker of a machine for all of its blocks.

**Flushes under way.** Workers of 8 threads waited for their writes for a quarter of the time, with an idle network and disk. They could have 512 blocks
under way. Four times as many took the job on 16 machines from 133 s to 117. For workers of two threads the same factor gave 113 s against 108, so the
number now grows with the threads after the first. That rule was not run itself: it gives 8 threads nearly the larger number, and two the old one.

## The third attempt: 1.2 times par on 32 machines

The runs are in scaling/thirty-two.jsonl, and docs/scaling.md has their tables. Five lines of work went on side by side, each with its own entry:
[halos.md](halos.md), [small-workers.md](small-workers.md), [load-at-scale.md](load-at-scale.md), [fewer-packets.md](fewer-packets.md) and
[overlapping-saves.md](overlapping-saves.md). On 8 machines they gain only 5% together, because a region there has few neighbours. On 32 the job takes 0.71 to 0.77 of the time of 973ad02.

**Why par is still out of reach for ten workers.** In a run of 191 s a machine has 382 core-seconds, and par allows 312.

| | Core-seconds | What could remove it |
|---|---|---|
| The program | 168 | One worker needs 126. The difference comes from small buckets, which have more arrivals and larger halos. Workers that sorted one large bucket together would not have it. |
| Moving 8.5 GB between machines, and 27 GB to and from the disk | 165 | Three quarters of the network's bytes are the second copies of five passes. A tighter codec would save perhaps 8% of them. |
| Idle | 48 | A third of it is in the load and the sort, whose items take several seconds each. |

No one of these gives 70 core-seconds. One worker for each machine is the shape that does, and it is the customer's.

**Two suspicions that were wrong.**

- We suspected the cache's preference for remote blocks of making some buckets thrash. With a weight of 2 in place of 8 the job took 191.4 s against 190.8, with the same number of misses. It stays at 8.
- On machines of 8 cores the first sort took 41 s in one run, against 23 at fbbf664, and we suspected the new changes. So we ran it with each taken out: long runs, no saves, no placed backups,
  and four changes at once. Those took 25.2, 24.3, 25.1 and 23.3 s, and the unchanged code 25.4. So the one run was an outlier, although the new code may be a tenth slower there. **Why these cores idle for half of the sort is still unknown.**

**The VMs' speed decides more than their number.** One worker on each of 8 machines took 108 s on one set and 149 s on another, with nearly the same code. Par rose only from 136 s to 171. On that second
set, 8 machines and 32 took the same time for the same work each.

**What was not run.** The marks do not hold on 32 machines, so we did not go on to 100 or 400. For 400, watch the map and the load's syncs, which
[load-at-scale.md](load-at-scale.md) estimates at 10 MB and 20 MB for each worker. Workers also read etcd twice as often as in any run above 32 machines.
