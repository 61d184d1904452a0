# A sick machine must not set the pace

The judge of this entry has since given way to [an account of lost time](taking-a-machine-out.md).

**The problem.** `Peers` knew only silence. A host that answered at all stayed, and every sync waited for it. On five pretend hosts, a job that moves 32 MB in each step kept 0.11 of its pace
beside a host that lost 10% of its packets, 0.01 beside a link of 10 Mbit/s, and 0.1 beside a disk of 10 MB/s. The pace is always that over the pace with the host switched off. The mark was 0.7 within 20 s.

**The limit.** Once the host is out, the ratio is 1. So what can be gained is time: a failure timeout, which a hiccup must be allowed, and one view change.

## Telling sick from busy

Only the last of these was built. The others fell to an argument, and have no numbers.

| Evidence | Why not |
|---|---|
| Who came last to a sync | It blames those that waited ([the bug](bugs/report-misses-the-slow-host.md)), and says nothing while nothing commits. |
| For whom calls wait, for each byte | Queues gather at the fullest machine, so one with a quarter more work looks many times as slow. |
| Probes between all machines, all the time | At 10 CPU-s a GB, 2 MB a second is 2% of a core on every machine. |
| **Waits name a suspect, and a test beside two witnesses decides** | One test at a time in the whole job, whatever its size. |

Each finding compares what a part *can* do. A link's capacity is the timed transfer plus the job's own bytes. A processor's is its speed times the part of a core that the whole process gets.
A disk needs no test: it is allowed the usual disk's busy time, scaled by the kind of work of which it has most.

## What went wrong on the way

- **The better of two transfers, 16 round trips, at least 20 ms each.** That missed 10% loss for 39 s, since one lucky transfer cleared the host. With the worse one, 32 trips and 8 ms, the job had its pace back after 8 s.
- **A ratio of four for every link.** With the test machine loaded to six times its cores, the witnesses were slow too, and a lossy host went only after 29 s. So a link whose round trips take twelve times as long needs only a ratio of two,
  and a suspect needs 1.3 times the usual waits, not 1.5. At that load it then went after 8 to 16 s.
- **Counting a disk's requests as they start.** A disk that worked off a backlog then seemed to do nothing, and in the simulator one of three equally slow disks was taken out. They count as they end, and fewer than eight prove nothing.
- **A process that is stopped for 45 ms at a time looked like a slow disk.** It was taken out, passed the disk's test, and came back. Its processor was only three times as slow, yet the job had 0.4 of its pace, because every answer waits. Late timers now point to the processor.
- **Requests that trickle in over a slow network don't overlap,** and in the simulator two of five equal disks seemed three times as slow. A disk's strike now needs a sound link.
- **Five strikes.** They can be had in just over four seconds, and the simulator aborted a job for faults that were each shorter than the timeout. It takes six.

## Drain or abort

A drain loses no work, but needs two commits at the sick pace, and behind a bad link none may come. So a disk or a processor is drained, with an abort 4 s later if that is not over, and a link gets the abort at once.
An abort also waits until the sickness has lasted a quarter of the unsaved time. The host's member of etcd keeps its vote, since a quorum does not wait for one follower, but gives up the leadership.

## Measured

Single runs on pretend hosts, on a machine that other work loaded to four times its cores or more, so the paces are noisy. These are from before drains were used. Relief and the change of leader were not measured by themselves.

| The sick host | Steps a second: before; from 20 s on | Pace back after |
|---|---|---|
| loses 10% | 2.2; 2.3 | 8 s |
| loses 10%, is the root and etcd's leader, of eight | 2.8; 2.5 | 8 s |
| loses 25%, is the root and etcd's leader | 1.8; 1.9 | 12 s |
| has 10 Mbit/s | 1.8; 1.7 | 8 s |
| has a disk of 10 MB/s | 1.6; 1.9 | 8 s |

The last two were back in the job within 5 s of their cure.

Against the pace with the host off, measured 45 s later in the same job while that load changed: 0.71 and 0.98 with 10% loss (0.53 before the last mend), 0.71 and 1.00 with 10 Mbit/s, and 0.82 and 1.01 with the slow disk.
A worker that was stopped for 90 ms in every 100 was out after 16 s.

The main job, 2 million points and three steps on five hosts, of which one falls sick after 4 s. The digests were the same in all. The last three ran later, at a higher load.

| Well | Off | Loses 20% | 20 Mbit/s | Disk of 3 MB/s | Stopped 90% of the time |
|---|---|---|---|---|---|
| 32 s | 46 | 49 | 68 | 62 | 67: only relieved, and blamed on its disk |

## Left open

- A machine that can't be taken out keeps the job's one test busy, so a further bad link or processor is not named.
- A relieved machine still gets its first share of each loop, and others must steal that.
- A new ledger forgets who is out, and finds out again.
