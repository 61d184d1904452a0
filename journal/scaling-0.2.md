# The main job on separate machines, for 0.2

## The questions

One host can't answer these, because its network costs almost nothing and its workers share a disk. Eight two-core machines are the fewest that the marks name.

1. What does the main job take there against cf3b00f3 and par, and where do the cores' seconds go?
2. A derived first tree lost on one host. Does it win where a byte on the network is dear?
3. Does the whole job fit a machine's disk and memory with the 113 million points that each of 400 machines will have?

## The first answers

Eight two-core EPYC VMs, each with one worker of two threads, at 24c037ee. Each row is one run, and all had right answers. Par was 137 to 162 s by the machine, with a median of 147,
for 288 million points and a network taken at 340 MB/s.

| | Seconds | Over par | Load; sort; the steps | Bytes a point: written; read; sent | Peak disk |
|---|---|---|---|---|---|
| cf3b00f3 | 145 | 0.99 | 13; 17; 45, 38, 32 | | 2.68 |
| 24c037ee | 111 | 0.75 | 15; 16; 34, 27, 19 | 384; 169; 195 | 2.68 |
| ... with a derived first tree | 110 | 0.75 | 14; 9; 37, 28, 21 | 349; 172; 173 | 2.90 |
| ... with 906 million points and caches of 4 GB | 339 | 0.73 | 46; 52; 103, 79, 58 | 382; 152; 190 | 2.67 |

So the derived tree again gives back in the steps what it gains in the sort, and stays off. The full share fits: the fullest disk held 21 GB, and no worker passed its cache.

Of the second row's 1,770 core-seconds, 740 were the workers' own, 189 the kernel's for them, 114 interrupts, 326 other processes (mostly the tunnels), 146 the hypervisor's, and 243 idle.
The mark of 0.65 par needs 240 fewer. Half of the idle time is spent waiting for writes, and in the large run's sort even the busiest machine idled for a sixth of the time.

## The next question

4. Why do all machines wait for writes while none is saturated? The suspects are I/O threads that queue behind computing ones, too few blocks under way, and BBR's pacing.

On eight other VMs, at 4b206f9e, with one step and no checks, in turns:

| | Seconds |
|---|---|
| Unchanged | 52.0, 52.3, 52.4, 52.5, 54.3, 55.4 |
| The computing threads at `nice 10` | 52.0, 54.0 |
| Four times as many blocks under way, for writes and reads | 51.1, 51.9, 52.3, 53.5, 54.2 |
| 2.5 times as many unsent blocks; twice as many buckets | 53.8; 53.5 |
| **CUBIC for BBR,** by `sysctl` | **49.1, 50.4** |

The first two suspects were wrong. More blocks under way halve the sort's waits for writes, but it then waits for reads. BBR costs about 6%, as CPU time and not as waits.
A site that has chosen it may have its reasons, and we have tried only these tunnels. So the workers leave the choice alone.

5. What do the shorter sync and the quicker detection of silence give on saturated machines? Are there false alarms?

The same VMs, at d16ff756, with a round trip of 2 ms:

| | cf3b00f3 | New |
|---|---|---|
| `sync` of one block, 80 workers, two runs in turn: median; slowest 1%, ms | 53, 60; 79, 94 | 27, 26; 44, 44 |
| ... 8 workers, once | 40; 55 | 22; 43 |
| The main job, once, s | | 103, with no abort |
| ... with one machine cut off for good after the first step | | 112, with the same digests |

That machine was given up after 0.7 s. But the cut fell into an untimed check, which took 5.6 s longer than the next one. So the 112 s leave out the recovery and most of the repair.
The motion's digest differed between the two sets of VMs, whose processors differ. On one host both commits give the same digest.

The mark is missed on 8 machines. For the full size, the untimed checks add 130 s, and a VM's disk has about 4 GB to spare.

## A hundred machines

Eight have stopped gaining, and the full size should run only once. These need more machines first:

6. With default options, do quick detection and the judging of sick hosts leave a saturated job of 100 machines alone?
7. What do a sync, the job of 1,000 small workers, and a lost machine cost there?

At 0884bb09, each once. The job took 136 s with one worker on each machine, and 196 s with ten. [scaling/0.2.jsonl](scaling/0.2.jsonl) has the records.

No run had a false abort or a sick machine. A machine that was destroyed in the second step was given up after 0.7 s. That step took 33.2 s for 30.8, and the whole job 133 s for 136, with the same digests.
So a loss now costs less than two runs differ by.

| What is still slow | Evidence |
|---|---|
| The sync grows with the hosts: 77 ms, against 22 on eight | Its calls to the ledger don't, and a tenth of the workers are no faster. Not traced |
| The sort of one worker a machine idles for half of its time | 25 s against 13 on eight. It waits for reads, writes and the sync about equally |
| The steps idle for a fifth | Nearly half of that is for reads: a machine blocks on about 850 in a step, against 500 on eight |
| Small workers read too much | The sort reads 123 bytes a point, and the steps 141, 99 and 59. The first blocks on 2.7 million reads. A worker had 47 MiB beyond its cache, of 48 |

No 1,000-worker load or sort saved before its end, so a loss there would cost up to 28 s.

## The full size

8. No run of the new kernels has had more than 2^32 points, and none has lost a machine with its disks four fifths full. Does either break? That needs 38 machines with the full share each, so the rehearsal has 48.
9. Does the whole job give right answers at 3 TB on 400 machines, losing one in each step, and in what time? What do `mixed`, `hot` and `sync` give there?

All of this is at 15c44e61, with default timeouts.

**The rehearsal passed.** 5.4 billion points on 48 machines, with one destroyed in each step, took 420 s and gave right answers: load 50, sort 62, steps 122, 114 and 71.
Each loss was noticed after 0.7 s. The fullest disk held 1.07 times the mean. The sort spent its last 20 s, and the second step about as much, on a few slow machines, from which all thieves read and to which they wrote.

**The run on 400 failed.** It stopped with `OutOfDisk` at the end of the second step, after 14 minutes.

| Stage | Seconds | What happened |
|---|---|---|
| Load | 333 | The first host had done its part after 75 s, and then stood idle. After 290 s a machine's link was found to be 8 times as slow as the others', and 33 s later the load ended |
| Sort | 167 | A machine was destroyed, and given up only after the full 5 s. Another, whose disk was 18 times as slow, was drained and came back, which rolled back once more |
| Neighbours and the first step | 148 | A third was drained and came back. The step then did not commit for two minutes |
| Their checks | 79, untimed | A machine was destroyed, and given up after 0.8 s. Their verdict is printed only at the job's end, so we don't have it |
| The second step | over 100 | [One disk filled](bugs/one-full-disk-stops-a-job-with-room.md) |

The two losses were meant for the steps, and fell elsewhere because they were fired when our waits ran out. Par was 540 s: the median of 19 machines, which gave 467 to 628, with the network taken at 324 MB/s from an earlier set.
So the mark of 0.8 par was lost before the first step.

We had guessed that a clean rehearsal on 48 and 100 machines would carry over. But those sets had no sick machine, and this one had seven. Everything that waits for the slowest machine then shows:

- **The load's stall is not explained.** We suspect that slow link. Nothing in the logs names the machine that the job waited for, nor why the judge took four minutes. It examines one suspect at a time, and passes over any period in which any machine was paused, and both get worse with size.
- A machine whose disk is slow for a minute is drained, comes back, and costs a rollback, which may be more than its slowness did.
- Saves become rare, probably because one is judged by the last one's wait for the slowest machine.

On the 397 that were left, `hot` sent at most 11 copies of a block from one worker, with a median wait of 2.9 ms and 29 ms for the slowest 1%. `sync` over 48 million blocks took 92 ms, and 330 for the slowest 1%.
`mixed` wrote its 3 TB and then failed on a bug of its own: it read the peak memory twice, and subtracted the larger answer from the smaller.

The run cost 310 core-hours, and was not repeated.

## After the full size

10. Does a job on 100 machines that loses one now fit a quota of only 1.14 times the mean peak?
11. [Few confirmers](growth-of-a-sync.md) gained little in the simulator. Do they gain on 100 machines, in turns with 15c44e61?

At f06ca7b8 the job fitted, and took 154 s with a machine destroyed in its second step, where par was 164. The fullest disk held 1.06 times the mean, where it had held 1.12 on another set.
The old code would just have fitted too, so this shows that the new rule does no harm, and only hints that it would have saved the run on 400.

| `sync`, three runs in turn | Median, ms | Slowest 1%, ms | Fsyncs |
|---|---|---|---|
| 15c44e61 | 52, 74, 57 | 330, 376, 283 | 305 |
| f06ca7b8 | 96, 61, 47 | 689, 543, 107 | 110 to 116 |

**So no gain in time is shown:** runs differ by more than the versions do. Each had only 120 syncs. The change stays for its fewer fsyncs and calls.
