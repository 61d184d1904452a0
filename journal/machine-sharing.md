# A machine's workers act as one

## The problem

On two-core VMs, ten workers of 128 MB took 1.6 times as long as one worker with their cache, and fetched three times the
bytes. Our processes used 40% of the cores, and nobody knew where the rest went.

## First, the accounts

Each worker now counts its CPU time and its waits, and one on each host reads the kernel's totals and the network
interface's counters. `bench job` and the report show them by stage. Sampled from outside, the interfaces' counters agreed
with ours to 0.6%. Here is the job with two steps on 8 two-core VMs, at 14cb25d:

| Share of all core-seconds | Workers | Kernel, for them | Interrupts | Other processes | Hypervisor | Idle | Seconds | GB sent |
|---|---|---|---|---|---|---|---|---|
| 10 workers, no sharing | 40% | 13% | 8% | 20% | 13% | 6% | 174 | 80 |
| 10 workers, the same VMs | 38% | 14% | 7% | 21% | 13% | 7% | 164 | 78 |
| 10 workers, other VMs | 42% | 13% | 7% | 20% | 13% | 6% | 164 | 75 |
| 1 worker of 2 threads, those VMs | 39% | 11% | 7% | 17% | 6% | 20% | 145 | 67 |

**The cores were not idle, as we had assumed.** Two fifths of them go to interrupts, the tunnels and the hypervisor, which
is about 14 core-seconds for each gigabyte that crosses the network. Most of those gigabytes are second copies, which no
sharing can spare. Ten workers keep the cores busy, where one worker leaves a fifth idle, mostly waiting for reads.

## Reading what a neighbour holds

[remote-blocks.md](remote-blocks.md) tried this through sockets, and the wake-ups ate the gain. Now each worker publishes a
directory in shared memory, and readers validate what they copy (`src/data/sharing/directory.h`).

| Where the bytes come from | For | Against | |
|---|---|---|---|
| A shared cache, carved out of each worker's budget | No hook in the cache | The sort needs that memory for its runs | Not built |
| Caches that are themselves shared memory | A plain `memcpy` | Every page that a worker touches counts toward its size | Not built |
| Private caches, read with `process_vm_readv` | No memory is moved or counted twice | A system call; some systems forbid it | **Built** |
| The neighbour's file of blocks | Covers all that the machine holds | Each block's place must be published | **Built** |

The directory is a memfd, so SIGKILL leaves nothing behind. It takes 1.2 MB for a cache of 128 MB, out of that cache's budget.

Sharing halved the bytes fetched through sockets, from 50 GB to 24, and took 6% off the time, in the one pair of runs above.
**It hardly changed the bytes between machines.** We had blamed those on ten workers fetching the same remote blocks. But the
workers' regions touch different remote blocks, and what sharing saves is nearly all loopback traffic.

A worker that finds a neighbour fetching its block waits for that fetch, for at most a twentieth of the failure timeout, and
only once in an epoch if that was in vain. This is the one place where a paused worker costs its neighbours any time. It
spares only 1% of the main job's fetches. We kept it for programs whose workers all scan the same blocks at once, which
would otherwise each fetch them.

## Dealing and stealing

The bytes between machines came from stealing. A thief took from the richest of its victims, wherever that was, and every
stolen item fetched its input and its surroundings. The rivals are all in 3a9eeea. These runs have two steps, on four
sets of 8 VMs; a column is one set.

| Seconds; GB between machines | A | B | C | D | GB read from disks |
|---|---|---|---|---|---|
| A region for each worker; steal from the richest | 151; 64.6 | 154; 66.0 | | | 71 |
| ... from the own machine first | | 156; 62.6 | | | 70 |
| ... and leave others their last item while the cores are busy | 141; 61.4 | | 155; 59.8 | | 68 |
| A region for each machine; from the own machine first | | 158; 60.6 | 157; 60.6 | (191; 71.1) | 64 |
| **... and leave others their last item** | (160; 63.3) | | 147; 59.6 | | 63 |
| ... or their last two | | | | 166; 59.4 | 63 |

The two runs in brackets each had an abort with nobody lost, after 5 s of silence. In one, all of a VM's traffic had stopped
for those seconds. In the other we could not tell a stalled link from a stalled worker.

The bytes are repeatable, and the times are not: runs of one design on different sets differ by 10%. So we chose by bytes. Regions for
machines and the patient thief together send 9% less, fetch a third less, and read 11% less from the disks. **No gain in time
is shown by these runs.** This also settles the second design of [stealing.md](stealing.md).

Work still follows uneven machines: a thief whose machine has run dry takes half the queue of the worker that has its place on the
slowest machine that it asks. Since a machine's workers take turns along one lane, what its thieves take is again one region.

## The result

[docs/scaling.md](../docs/scaling.md) has the whole job, alternating with 973ad02. **It is no faster.** Ten workers
took 1.08, 0.96 and 1.06 times as long as before, although sharing saves 6 to 7% and they send a quarter fewer bytes. One worker took 1.01, 1.09
and 0.98 times as long, and sharing plays no part there. So other changes since 973ad02 cost on these VMs what these gained, and we have not
found out which. The sort takes 32 s and more, where it took 25 to 27. Steps are also cut into shorter phases, to bound what a failure costs. One run with
two phases for each step took 227 s against 241, and sent 78 GB against 89.

**Not built:** a first sort in one level for a thousand workers. Each worker still collects its own pieces, so the plan still
takes two levels above 256 workers.

## Memory beside the cache

Ten small workers on each VM came to pass their cache by 40 to 45 MiB, where it had been 28 to 30. The rise came with the step that also finds the neighbours: a heap profile showed
10 MiB of the search and 5 MiB of gravity's overflowing cells at once. What grows with the job is a directory for each neighbour, of which about 0.6 MiB is touched,
and 2 to 3 KiB of connections for each peer. About 17 MiB are pages of the program and its libraries.

| 20 workers of 128 MB on two machines; one run each | MiB beyond the cache | GiB read in the first step |
|---|---|---|
| As it was | 42 | 4.6 |
| All of the search's memory out of the cache | 33 in the step, but 43 after it | 5.3 |
| **Only as much as neighbours and peers take, and the heap trimmed afterwards** (2f0e95d) | 37 | 4.9 |

At first that memory was taken when the search was made. The main job makes one in every step, and so lost the cache in all three. It is now taken at the first use.
Two runs of the shape above then passed the cache by 34 and 42 MiB, so single batches decide the peak. With a thousand workers one passed it by 72 in that step, which this does not cure.

## How it was checked

- `tests/unit/data/sharing` stops a real owner after every instruction, and finishes each lookup at every later one. All its blocks have
  the same checksum, so only the versions protect it. It fails without them.
- In the simulator a copy takes time, so frames are reused, epochs end and owners die in the middle of one. Four patches in
  `tests/sim/planted` each remove one check, and seeds catch them all.
- `tests/promises` stops a worker thousands of times under load, and then kills it.
