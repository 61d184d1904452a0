# Runs on many machines before 0.2

This was docs/scaling.md at 0.1.0, and "the present code" is that of the commits which it names. The commands are still [there](../../docs/scaling.md#the-commands).

The present code has run the whole main job on 8 to 32 machines. On 32 it takes **three quarters of the time of 973ad02,** the end of the
first round. That is 0.9 times par with one worker on each machine, and 1.2 times with ten. Our marks are 0.85 and 1.0.

We had resolved to go to a larger size only once the marks hold at the smaller one, so **the present code has not run on 100 machines or
on 400.** Earlier versions ran the whole job on 100, and loaded, sorted and searched 3 TB on 400. Gravity has never run on more than 100.

**Which shape to choose:** one worker for each machine, with a thread for each core, if the program can use threads. Ten small
workers take about 30% longer.

## The present code

Each figure is **one run** on two-core VMs with 36 million points each, unless it says otherwise. Sets of such VMs differ by half
in speed, so compare only within a column. Par is the median of the set's machines, with the network taken at 340 MB/s. "1 worker" has
`--threads 2 --cache 1280MB`, and "10 workers" have 128 MB each. All answers were right. The raw results, with their commits from
02405e05 to 81ebe479, are in [journal/scaling/thirty-two.jsonl](thirty-two.jsonl).

| Seconds (over par) | 8 machines | 8 others | 32 machines | Our mark |
|---|---|---|---|---|
| Par | 163 | 171 | 156 | |
| 10 workers on each, 973ad02 | | | 252 (1.62) | |
| 10 workers, fbbf664 | 181 (1.11) | | | |
| **10 workers, now** | 172 (1.05) | | **191 (1.23)**, 191 and 178 | 1.0 |
| ... with `--no-machine-sharing` | | | 210 (1.35) | |
| 1 worker, 973ad02 | | | 180 (1.15) | |
| 1 worker, fbbf664 | | 149 (0.87) | | |
| **1 worker, now** | | 142 (0.83) | **139 (0.89)** | 0.85 |

The three runs of ten workers are of nearly the same code: one has another value of a constant of the cache, and the fastest comes after the sources were regrouped.

| On 32 machines | 10 workers | 1 worker |
|---|---|---|
| Load; sort; the three steps, s | 22; 24; 62, 51, 31 | 17; 20; 44, 33, 24 |
| GB that a machine received, by its interface, with the checks | 8.9 to 9.5 | 8.4 |
| ... at 973ad02 | 16.9 | 13.3 |
| Memory beyond the cache, MiB; the bound is 48 | 41 | 0 |
| Share of core-seconds: the workers | 44% | 46% |
| ... the kernel, for them; interrupts | 12%; 6% | 10%; 6% |
| ... tunnels, etcd and other processes; the hypervisor | 16%; 9% | 15%; 8% |
| ... idle | 13% | 16% |

So ten workers now move fewer bytes than one did at 973ad02, which was our mark. What keeps them above par is processor time. Two fifths of the cores go to
moving bytes, most of which are second copies. And small workers have small buckets, whose surfaces cost a third more computing.
[journal/scaling.md](../scaling.md#the-third-attempt-12-times-par-on-32-machines) has more.

**Four machines of the 32 destroyed,** 30 s apart in the first step, two of them with members of the ledger. The neighbours and the motion were the same
bit for bit. The job took 264 s against 178, which is **21 s more for each,** or 18 s against the slowest clean run. Our mark is 15, at 100 machines. Here each
loss also takes 3% of the cores for good, which we estimate to explain 4 s of it.

| Loss | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| From the last save to the abort, with 5 s of silence, s | 8.1 | 7.2 | 8.5 | 20.2 |
| Recovery, s | 1.0 | 1.2 | 1.0 | 1.0 |
| The slowest 1% of the checkouts that waited, before; after, ms | 524; 156 | 110; 185 | 110; 185 | 93; 156 |

A step saves about every 3 s, but not while lost copies are being rebuilt. The load and the first sort hardly save at all.

| 280 workers on the 28 machines that were left | Result | Our mark, at 100 machines |
|---|---|---|
| `mixed`, for 46 s with its syncs | 1.21 million checkouts/s, or 43,000 for each machine | 40,000 for each |
| `sync` of one block | **53 ms; 76 ms** for the slowest 1% | 30; 75 |

`mixed` gets slower for each machine as machines are added, so we expect it to miss its mark on 100.

**Machines of 8 cores.** With one worker of 4 GB on each of 16 machines, and 1.8 billion points, the job took 398 s on two cores and 133 s on
eight. That is **0.75 of the rate for each core,** where our mark is 0.8. We have not shown the network to be full: a machine sent 150 to 270 MB/s. The cores idle for 38% of the time,
and for half of the first sort. That sort took 23 to 29 s in six runs on 14 or 16 of these machines, and 41 s in a seventh; fbbf664 took 23 s in its one run.

## On 100 machines, at fbbf664 and just before

These are single runs too, on other VMs. The raw results are in [journal/scaling/second-round.jsonl](second-round.jsonl).

| Seconds (over par) | 8 machines, sets A and B | 8 machines, set F | 100 machines | Our mark |
|---|---|---|---|---|
| Par | 142 | 136 | 179 | |
| 10 workers on each, 973ad02 | 159 (1.12) | | 361 (2.02) | |
| 10 workers | | 140 (1.03) | **313 (1.75)** | 1.0 |
| 1 worker, 973ad02 | 131 (0.92) | | | |
| 1 worker | | 108 (0.80) | **208 (1.16)** | 0.85 |

Two runs of 10 workers on the 100 machines, a few commits earlier, took 323 s and 332. The second was stopped in its last check, and
has no raw record.

| On 100 machines | 10 workers | 1 worker |
|---|---|---|
| Load; sort; the three steps, s | 47; 38; 101, 82, 43 | 35; 23; 67, 49, 33 |
| GB between machines, by their interfaces | 1,146 | 1,009 |
| Memory beyond the cache, MiB; the bound is 48 | **72** | 0 |
| Share of core-seconds: the workers | 36% | 38% |
| ... the kernel, for them; interrupts | 12%; 6% | 10%; 6% |
| ... tunnels, etcd and other processes; the hypervisor | 18%; 11% | 16%; 8% |
| ... idle | 17% | 23% |

Small workers lost on every count, and at least one of them passed its bound on memory. The solver's memory has since been bounded, but
we have only inferred that it was the cause ([journal/small-workers.md](../small-workers.md)).

**Four machines destroyed,** 32 s apart in the first step of 1,000 workers, two of them with members of the ledger. The job took 410 s,
which is **24 s more for each**. Our mark is 15, and 973ad02 took 32.

| Loss | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Work thrown away, with 5 s of silence, s | 10.9 | 19.6 | 18.6 | 18.7 |
| Recovery, s | 2.6 | 2.9 | 3.1 | 2.7 |
| The slowest 1% of the checkouts that waited, before; after, ms | 131; 156 | 110; 131 | 110; 156 | 110; 156 |

The neighbours were the same. We have no clean run of that commit there to compare the motion with. On 8 machines, with one destroyed in the sort
and one in a step, both were the same bit for bit. That code saved only every 12 s in a step.

| 1,000 workers on 100 machines | Result | Our mark |
|---|---|---|
| `mixed`, for 140 s with its syncs | **2.3 million checkouts/s**; 1.0 in the first round and 2.6 in the last. On 8 machines each does three times as many | 4 million |
| `sync` of one block | **62 ms; 112 ms** for the slowest 1% | 30; 75 |

## Earlier versions

Every figure from here to "Sizing" was measured, each in **one run**, and two sets of such VMs can differ by a
third. The raw results, with their commits, are in
[journal/scaling/results.jsonl](results.jsonl), and what the runs taught us is in
[journal/scaling.md](../scaling.md).

## The machines

Two-core VMs with 8 GB, whose traffic goes through tunnels that take about a quarter of their CPU.

| Over 100 of them | least | median | most |
|---|---|---|---|
| Disk writes, MB/s | 2,458 | 4,653 | 5,850 |
| Network, all fetching 64 KiB blocks at once, MB/s | 186 | 261 | 347 |
| Round trip, ms | 0.8 | 1.3 | 1.6 |
| Par, s, as 18 of them measured it | 129 | 136 | 152 |

Par is for 36 million points on each machine. It takes the network at 340 MB/s, which an earlier set
reached; 261 would add 8 s to it.

## The main job

![The stages of the main job on 8, 32 and 100 machines, earlier and now](stages.svg)

| Machines, with 10 workers each, at 0b4273b | 8 | 100 | Our mark |
|---|---|---|---|
| Points and nodes, GB | 19 | 238 | |
| Seconds | 170 | 238 | |
| Over the median par | 1.25 | 1.75 | 2 |
| Speed per core, against 8 machines | 1 | 0.71 | 0.7 |
| Answers checked by brute force | right | right | |
| Memory beyond the cache, MiB | 40 | **54**; 47.9 at 0cd85cf | 48 |
| Peak disk over points and nodes | 2.60 | 2.61 | 3 |
| Aborts with no machine lost | 0 | 0 | 0 |

The speed per core and the memory meet their marks with nothing to spare. The benchmarks start in 1 to 4 s.

**Where the time goes.** Of the 68 s that 100 machines take more than 8, the first sort has 26, since above
about 50 machines it rewrites the points once more. Gravity has 27: a step fetches 2.0 to 2.2 times the points
from peers, against 1.3 to 1.6.

**A machine destroyed** in the second step of gravity, at 0cd85cf: neighbours and motion were the same as in
the clean run, bit for bit. The job took 266 s, so 28 s more. Of that, 24 s were the aborted attempt, with the
5 s of silence at its end, and 5.3 s the recovery. Our mark allows the redone work, 30 s, and the machine's share.

| Checkouts, in slices of 4 s | the 16 s before | the failure and recovery | the 16 s after |
|---|---|---|---|
| The slowest 1% | hits | hits | hits |
| The slowest 1% of those that waited, ms | 131 to 220 | 262 and 371 | 156 to 262 |
| The slowest, s | 2.5 | 5.9 | 1.2 |

Besides, 88 checkouts ended with the abort, after at most 6.8 s. These come from `history` in any host's
`status.json`.

## The array, on 1,000 workers

| | Result | Our mark |
|---|---|---|
| `mixed` on 99 machines, 228 GB, for 132 s with its syncs | 2.18 million checkouts/s; 1.17 in the first round | 2 million |
| ... hit rate; slowest 1% | 0.92; 6.3 ms | |
| ... peer fetches; disk reads | 154,000/s, or 102 MB/s for each machine; 71,000/s | |
| `sync` of one block | 39 ms; 74 ms for the slowest 1% | 100; 300 |
| `hot` on 99 machines: most copies of a block from one worker | 11, against 971 without relief | 16 |
| ... median wait | 2.5 ms, against 64 | |
| ... slowest 1% | 17 ms, against 214 | a fifth |

## Under faults

The client and checker of [guarantees.md](../../docs/guarantees.md) found no breach in these runs. The first two
are of an earlier version, and none had the client's compressible array or its stampedes.

| | Faults | Checked |
|---|---|---|
| 8 machines, 32 workers | Power loss on one and on all; pauses of 2 and 15 s; a one-way and a partial cut; a slow disk; 1% packet loss; a machine destroyed and replaced | 515 commits, 640,663 reads, 253,061 writes, 56,584 refusals |
| 98 machines, 980 workers | Ten at random in five minutes: power loss 4, one-way cuts 3, a full cut, and two workers killed | 100 commits, 790,267 reads, 255,799 writes, 81,056 refusals |
| 100 machines, 1,000 workers, at c82c6e5 | Seven in three minutes: power loss 3, one of them on the first host; a pause, a one-way cut, a full cut, and a worker killed | 47 commits, 969,550 reads, 599,732 writes, 57,019 refusals |

## The full size

400 machines, each with one worker of two threads and 4 GB, at c82c6e5. The 45.3 billion points and their nodes are
2.99 TB. With all hosts calling all others at once, the slowest first packet and its answer took 0.3 s on the idle network.
Loaded links have been silent for over 5 s, so the failure timeout was 15 s. Measured after the runs, the disks wrote
2,249 MB/s (1,380 to 2,916), and the network gave each machine 324 MB/s (203 to 449). We did not run nanoflann on this set.

| | 400 machines | The rehearsal on 8, a little earlier |
|---|---|---|
| Load, s | 68 | 62 |
| Sort and build, with one machine destroyed in it, s | 118 | 126 |
| The 8 nearest neighbours, s | 46, or 1.23 million points for each core and second | 72 |
| Answers checked by brute force | right | right |
| Aborts | 1, for that machine | |
| Memory beyond the cache, MiB | 36 | |
| Peak disk over points and nodes | 1.60, since they compress | 1.62 |

Then, on the 399 that were left:

| | Result | Our mark |
|---|---|---|
| `mixed`, 2.99 TB, for 161 s with its syncs | 7.3 million checkouts/s; 5.6 in the worst round | 2 million |
| ... hit rate; slowest 1% | 0.92; 0.62 ms | |
| ... peer fetches; disk reads | 439,000/s, or 72 MB/s for each machine; 236,000/s | |
| `sync` over 48 million blocks, 200 times | 29 ms; 100 ms for the slowest 1% | 100; 300 |
| ... 20 times, in an earlier run beside the job's arrays | 27 ms; **302 ms** for the slowest one | |
| `hot`: most copies of a block from one worker | 11, against 397 without relief | 16 |
| ... median wait | 1.7 ms, against 39 | |
| ... slowest 1% | **27 ms, against 94: 0.28 of it** | a fifth |

Without its first epoch, in which everyone connects to the owner, `hot`'s slowest 1% wait 15 ms. With 399 requesters and not 990
the owner alone does better, and the tree no better.
