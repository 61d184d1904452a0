# The main job at the customer's size

3 TB on 400 machines of two cores. [scaling-0.2.md](scaling-0.2.md) has the first try, and [where-the-time-goes.md](where-the-time-goes.md) the method of the tables.

## Eight machines first

1. A machine among 400 used about twice the CPU time for each point that it had used among eight. But those eight ran without encryption. What does the full share cost among eight with it, and where does that time go?
   One host can't tell, because its network costs nothing. This is the yardstick for the 400, and tries the recording before it is dear.

At 812db716, with the weights and the moves, on eight Zen 3 VMs with AVX2: 906 million points, caches of 4 GB, one run, right answers. It took **491 s, or 0.94 par.** Par was 482 to 561 s by the machine, with a median of 516.
The set of 0.2 had taken 339 s, without encryption and on quicker processors.

| Stage | Seconds | Core-seconds, %: our user time; our kernel time; interrupts; other processes; stolen; idle | Bytes a point sent |
|---|---|---|---|
| Load | 55 | 35; 17; 5; 25; 12; 7 | 33 |
| Sort | 55 | 32; 10; 6; 25; 9; 19 | 37 |
| Neighbours and step 1 | 152 | 57; 8; 4; 17; 8; 6 | 51 |
| Step 2 | 131 | 49; 8; 4; 21; 8; 10 | 50 |
| Step 3 | 98 | 55; 7; 4; 20; 8; 6 | 33 |

So machines were busy, and no phase had a tail of over 4 s. A third of the cores' time goes to moving bytes outside our process: the network's tunnels, the virtual devices, and the hypervisor.
Within it, the loop's thread took 27% of a machine in the load, 37% in the sort and 21% in a step, with a flat profile. etcd took 4 to 5% of its hosts.

## 400 machines

2. With weights, resends and moves, and without the judge, no case of the throttled hosts takes twice its ideal. Does the whole job now finish on 400 machines, with right answers, if one is destroyed in the second step?
3. Where does its time go, how long are the tails, and what do the last machines wait for? Sets of 48 and 100 machines had none of the starved ones that stopped both earlier runs, and only 400 have 160,000 pairs of connections.
4. How much more CPU time does a point take than among eight, and for what?
5. What do `sync` and `mixed` give on the machines that are left, now that the sync tree has two levels?

At da5b19ee, with default options: 45.32 billion points, two threads and 4 GB on each machine, one run. That commit has the weights, the moves, the pace and a part of the leaner solver, but two copies of the loaded points.
These VMs had AVX-512. [scaling/full-size.jsonl](scaling/full-size.jsonl) has the records.

**The job finished, and every check was right. It took 738 s, or 1.17 par.** The untimed checks took 267 s more. The only rollback was for the destroyed machine.

| | Measured | Mark |
|---|---|---|
| Over par, which was 554 to 767 s on ten idle machines, with a median of 631 | 1.17 | 1.0 |
| Idle cores | 32% | 20% |
| The longest standstill | 17 s | 10 s |
| The fullest disk over the mean | 1.17 | 1.1 |
| Other rollbacks | none | none |
| `mixed` on the 399: million checkouts a second; the typical one; the slowest 1% | 1.93; 1.9 us; 1.5 ms | 2 |
| `sync` over 48 million blocks: the typical one; the slowest 1% | 200; 689 ms | 60; 200 |

Par took the network at each machine's own rate, 107 to 191 MB/s, while those ten sent in a ring. The earlier runs took 324 or 340 from another set. With 340 this one would be about 1.4 par.

### The limit

Each machine has 113.3 million points and two cores.

| Counted as | Seconds |
|---|---|
| **The limit:** the roofline of 1,335 ns of CPU for each point | **76** |
| The least bytes sent, about 87 a point: through the sort once, a second copy of the last step, and two logs of forces. At 168 MB/s | 59 |
| Today's 228 bytes at that rate | 154 |
| Today's 5,080 ns of the workers' own CPU time | 288 |
| The same with what the tunnels, the devices and the hypervisor took: no idle core | 504 |
| Measured | 738 |

So the job took ten times its limit. Waiting explains a factor of 1.5, the cost of bytes and wake-ups outside our process 1.75, and our own CPU time 3.8. The disks wrote 4.7 GB/s when idle, and set no limit.

### Where the time went

By bench/timeline. The use is that of all machines, until 90% had finished. Short phases between these took another 41 s.

| Phase | Finished, s: half; 90%; the last | Threads, %: computing; waiting for reads; writes; others; sync | Cores, %: workers; other processes; stolen; idle | MB/s a machine: sent; read; written | Machines of a weight below 1; 0.25 | Longest standstill, s |
|---|---|---|---|---|---|---|
| Load | 108; 109; 127 | 60; 2; 14; 22; 3 | 38; 20; 12; 29 | 34; 1; 68 | 78; 25 | 14 |
| Sort | 116; 118; 121 | 43; 23; 14; 19; 2 | 27; 23; 12; 38 | 44; 38; 73 | 77; 19 | 12 |
| Neighbours and step 1 | 154; 163; 178 | 72; 10; 11; 5; 2 | 55; 19; 9; 17 | 38; 33; 63 | 33; 8 | 17 |
| Step 2, with the loss | 161; 162; 166 | 62; 12; 15; 7; 4 | 43; 21; 8; 27 | 40; 39; 66 | 28; 5 | 13 |
| Step 3 | 92; 96; 104 | 75; 9; 12; 3; 1 | 52; 22; 9; 17 | 42; 48; 69 | 26; 4 | 9 |

| Phase | Why the last ones were last |
|---|---|
| Load | A slow link: all waited 4 s and more for one machine to drain. It had the usual 13 items. |
| Sort | Slow disks. For the last 45 s thieves read from a few, and one call took 15 s. Most machines ended with them, so the table shows no tail. |
| Step 1 | The last items on machines of the usual speed, with 56 to 58 items for the median's 56, and then a slow disk's draining. |
| Step 2 | Like the rest. All waited 3 s for one disk to drain. |
| Step 3 | The last items, on machines that computed for four fifths of their time. |

**Machines mostly waited for each other, and not for a slow one's work.** While the work flowed, 10 to 15% of the cores were idle. The rest of the idle time lay in these, the largest first:

1. **Saves inside a loop.** In the load and the sort each stopped the job for 12 to 24 s: for the ends of items that take 9 s, for the slowest of 400 disks to drain, and for the commit. One came every 30 s, so they took a third of those stages.
   In the steps they took 4 to 12 s.
2. **Reads from slow disks** in the sort's second half.
3. **Short phases.** Each sync took 0.6 to 4 s on the busy machines, even if nearly empty: 15 s before the load, 16 between it and the sort, and 12 after the sort.
4. **The loss** was noticed after 4.0 s, and the job stood still for about 8. It came 10 s after a save. The first host's progress line said "recovering" for some seconds after the work had gone on.

560 connections were replaced, and 13,844 extents moved. No connection held the job up as one had for two minutes in the last try. The hypervisor took 10% of all cores, and 43% of the worst machine's.

**The CPU time of a point is no longer twice that among eight.** It was 781 ns in the load for 502, 587 in the sort for 400, and 1,585, 1,246 and 879 in the steps for 1,730, 1,309 and 1,066.
But those eight had older processors and the older solver, so only the load and the sort show what the size costs: half as much again. Of that we can name the routing through a deeper tree of planes, which took 12% of a machine for 5%,
and [key exchanges](tls-at-scale.md), which had probably caused most of the old excess. etcd took 5 to 9% of its hosts.

**The sync is twice as slow as in the last run,** which had 92 and 330 ms. The root's rounds of draining and of committing took 93 and 103 ms, for 58 and 42 then, and its ledger 11. It ran once, on other VMs, of which ten were slow,
and now with encryption. So we don't know how much of that is ours.

**Wrong guesses.** We had expected the starved processors to decide again. They cost little once the weights had found them, which took the first 20 s. And the rig could not show the cost of a save, since its items take a second, and the slowest of 16 disks is quick.

The run cost 380 core-hours. Later changes answer 1 and 2, and keep one copy of the loaded points. None of them has run at this size.

## 400 machines again

[waits-at-size.md](waits-at-size.md) went as far as 100 machines can: they have a sixth of the load's extents, no silent peers, and few slow machines.

6. With rarer saves, even disks, reads that avoid a thief's victim, the cheaper requests and the new disk format, does the job now take at most 1.0 par, with one machine destroyed in the second step?
7. What do the remaining standstills and the short phases wait for, by the log of each sync?
8. What do `sync` and `mixed` give now?
9. (Asked once the job had ended, slower than before.) Is that this set of machines, or the changes since 075644ba? Only that commit's load and sort on the same machines can tell.

At b48d1fe3, on a new set, in the same shape. Par was 555 to 1,209 s on ten idle machines, with a median of 619; they sent 48 to 214 MB/s.

**A first start was given up after four minutes.** The network itself had lost the links between one machine and 13 others. Each time a peer found that machine silent for 15 s, the job rolled back, and each time it was let in again, since it reached all the rest.
It stayed out only after the third time. One more broken link, between two other machines, cost a fourth rollback. The first lost 73 s, since the load now makes no save. That machine was replaced, and the job began again.
So a broken link is still a machine's failure, found late and forgiven twice. Writes that must pass through it should move, as those behind a slow link do.

**The job then finished with right answers, and the same digest of neighbours. It took 822 s, or 1.33 par.** That is slower than the first run.

| | This run | The first | Mark |
|---|---|---|---|
| Load; sort; the three steps, s | 146; 142; 191, 213, 125 | 143; 136; 181, 168, 105 | |
| Idle cores; stolen | 30%; 11% | 32%; 10% | 20% |
| The longest standstill, s | 27 | 17 | 10 |
| The fullest disk over the mean | 1.11 | 1.17 | 1.1 |
| Machines of a weight below 1 in the load; in step 3 | 116; 57 | 78; 26 | |
| Bytes a point sent; extents moved | 255; 23,276 | 228; 13,844 | |
| Other rollbacks | none | none | none |
| `mixed`: million checkouts a second; its load, s | 1.41; 149 | 1.93; 104 | 2 |

`sync` was not run again, since nothing had changed for it. The empty syncs within the job took 100 to 250 ms.

**This set had half as many slow machines again, or more.** On the same machines 075644ba took 123 s for the load and 178 for the sort, so 301 where the new code takes 288. One run each:

| | Load's loop, s | ... threads waiting for writes | Sort's loop, s | ... for others | Fullest disk |
|---|---|---|---|---|---|
| 075644ba | 106 | 28% | 157 | 33% | 1.23, after the sort |
| b48d1fe3 | 127 | 40% | 121 | 1% | 1.11 |

So the sort's saves are gone, but the load has become slower. Our guess is [the even disks](even-disks.md), which send backups to the emptier machines, and those are the slow ones. The steps and `mixed` were not compared.

**What the job waits for now,** by the log of each sync, the largest first:

| | Seconds | |
|---|---|---|
| The steps' tails | about 20 each | In step 1 half of the machines had ended their last item 20 s before the last did. Those last items are mostly stolen, take 8 s for the usual 5, and one took 58. |
| The loss | about 40 | It was noticed after 5.5 s, and 32 s of work were unsaved. Three handed-back items then took a round each. |
| The ends of the load and the sort | 19 and 8 | The load's last drain took 10 s, behind one link and one disk. Then one prepare took 3.7 s, and the commit 2.2. |
| Short phases before the sort | 11 before the load, 19 after it | Counting the buckets took 7.9 s, mostly in the body; indexing the runs 7.7, of which one disk's prepare took 5; cutting the partitions 4.8; the root's first cut 2.2. |
| Waiting for writes while the work flows | 40% of the threads' time in the load, 24% in the sort | The load sends 47 bytes a point for 35, as slow machines' extents move. |

Without any of the first four the job would take about 670 s. So on such a set the mark also needs fewer bytes: the tunnels and the hypervisor take a third of the cores.

**Wrong guesses.** From 100 machines we had estimated 640 to 660 s, and that no short phase waits for a disk. Fewer saves gained less than they had seemed to cost, perhaps since slow machines had caught up during them.

The two starts, `mixed` and the comparison cost 580 core-hours.
