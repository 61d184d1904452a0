# What a lost machine costs

## The problem

At 973ad02 a loss cost 32 s on 100 machines, and 12 s beyond the lost machine's share on one host. That was 5.5 s to notice
the silence, 3 s for the list to close, the epoch so far, a wait of 5.2 s for old leases before the next commit, and
caches and connections that started cold. Only the first is asked for by the failure timeout.

## What changed

**The list.** A machine that has been silent for the whole timeout is not waited for again. A worker whose connection
was reset still gets the 3 s: its launcher restarts it within a fraction of that, and it then needs no repair.
The turns at closing skip the silent machine. With its ten workers first in line, the first look came only after 2.6 s.

The accused may be alive behind a partial cut, and may be the healthy side. So it gets a fourteenth of the timeout to register.
We first assumed that such a worker reads the ledger in every period, since its parent is silent. One seed in 25 of
`APartlyCutMachineCostsTwoAborts` showed otherwise: a read renews its lease, and it then saw no need for a third of the timeout.
It now keeps reading once its parent has been silent for half the timeout.

**The lease** is half the failure timeout, and the first commit waits for it from the raise, not from the closing. We did not go
lower. Each level of the tree loses up to a tenth of the lease, and the rest must cover a ping on a loaded link.

**The announcement.** Breaking every connection used to carry the news. Now each worker answers its neighbours' watch
calls, and they pass that on before they turn to the ledger. It names the silent worker, so that nobody begins with a member of
etcd on that machine. By the client's limits that would cost a fifth of the workers up to 3 s; we did not measure it alone.

**Connections.** A worker breaks those with an open call or half a message, which are the ones that can hang or hold a buffer.
At the next list it drops those to processes that have left. After a second accusation of silence without a commit it breaks
all, since the tests of links in [partial-cuts.md](partial-cuts.md) depend on new connections. Closing all connections *from* the accused
was the alternative, but an accepted connection does not know its peer. TCP's keep-alive ends the idle ones of a dead machine.

**The cache.** The ledger may tell only later whether a prepared epoch committed. Instead of keeping the changes until then, a
worker drops whatever is wrong in either outcome. Each rule has a planted bug in `tests/sim/planted`, which one directed test catches:

| A frame is dropped if | Planted bug |
|---|---|
| this worker has written to it | `written-frames-kept` |
| the drained epoch changes it | `no-invalidation-at-abort` |
| it is still checked out | `pinned-frames-kept` |
| the worker's disk has missed a commit | `cache-kept-over-missed-commit` |
| (and the wait for old leases counts from the latest raise) | `lease-wait-from-old-generation` |

The design had not foreseen the third rule. A checkout that is held across an abort must keep its bytes, and the next attempt may write to
that frame. Our first tests for it and for the lease passed with the bug planted, and had to be rewritten.

**The map** was walked three times, with two tree lookups for each extent. At 1.5 million extents and 400 workers, one of them lost, the
layout took 57 to 86 ms and each other walk 42 to 65 ms. A count now shows that a disk lacks nothing, and the one walk that is left
takes 8 to 10 ms. It stays because nothing maps a worker to its extents, and because it rechecks that each pair spans two machines.

## Measured

[benchmarks-0.1.md](benchmarks-0.1.md#losing-a-machine) has `bench failover`: work resumes after 5.6 to 6.1 s, against 8.3 to 8.6.
The extra time beyond the machine's share was 9.4, 12.5 and 7.0 s, against 14.7, 10.8 and 11.3. **The mark of 8 s is missed** in two runs of three.

On two groups of 8 two-core VMs with ten workers each, one run, the main job lost two machines 40 s apart, the first with a member of etcd.
They were cut off for good. The runs were stopped in the second step of gravity, so the digests were not compared.

| First loss; second loss | 973ad02 | Just before ad32d18 |
|---|---|---|
| From the abort until the program went on, s | 3.2; 3.1 | 0.58; 0.52 |
| From the last commit until then, s | 12.3; 17.3 | **18.5**; 11.4 |
| The worst 4 s slice's slowest 1% of waits, in the 16 s before the cut, ms | 2,097; 78 | 2,494; 1,763 |
| ... and in the 16 s after the abort | 2,494; 220 | 2,494; 262 |

The waits of seconds belong to the sort, with or without a loss. These times leave out the repair, which goes on beside the work.

## Where the seconds go now

Passes have since been cut by time ([saving-by-time.md](saving-by-time.md)). That bounds the work at stake on slow machines, where it was a phase of 10 to 25 s.
On one host the phases were shorter than the interval already, and **the mark of 8 s is still missed.** These are three runs of `bench failover` on a quiet host,
just before 0a4b3d3, when a step was two phases and the loss came at the end of the first.

| Seconds | | | | |
|---|---|---|---|---|
| Until work resumed | 5.98 | 6.03 | 6.08 | By the timers: the timeout of 5 s, 0.5 to 0.75 s before the ping that it counts from, and 0.36 s of grace for the accused |
| Work that was thrown away | 2.72 | 3.16 | 3.08 | |
| ... takes a third longer on three machines | 0.91 | 1.05 | 1.03 | Calculated |
| The rest | 1.72 | 1.62 | -1.64 | The repair's use of the one disk, and the noise between two runs |
| **Extra time beyond the machine's share** | **11.33** | **11.86** | **8.55** | |
| The repair, beside the work | 2.83 | 4.74 | 3.25 | |

The wait for old leases ends 2.5 s after the raise, before the repeated phase does, and costs nothing. We left the first line alone: what exceeds the timeout
keeps a slow or half-connected machine from being dropped. The mark therefore needs less than a second at stake, and so a save every second.
Every clean run would pay for that, and `--save-interval 1` alone does not meet the mark either. In two runs on a busy host it left 1.5 and 2.2 s to redo, and the extra time was
12 s, and 39 s while the host's load doubled. The first save after a loss waits for the repair and for old leases, and with so short an interval the workers idle meanwhile. Making that one phase longer was not built.
[overlapping-saves.md](overlapping-saves.md) tells what came of both.
