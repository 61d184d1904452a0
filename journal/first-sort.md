# The load and the first sort

They took 3 + 8 s of the job's 47 on one host, and 18 + 101 s on 100 two-core VMs. The points were written
three times (as loaded, in runs, as a tree), and four times above about 100 workers. On those VMs every
write also crosses the network once, for its second copy, and the network costs CPU. A *unit* below is the
size of the points. VM figures are single runs, and two sets of VMs can differ by a third.

## The load writes runs

A source gives any row on request. So the sample is read first, the planes are cut, and the load groups each
chunk by bucket before it stores it. The array of unsorted points is gone.

**What moved between the stages.** `load` now includes the sample, the cut and the routing of every point,
which used to be in `sort`. Every point is still generated or read inside `load`, and is on two machines when
that ends. The sampled ones, 128 for each bucket, are generated twice. So compare the sum of the two stages.

| 8 workers of 64 MiB, units | reads | writes, both copies | fetched whole |
|---|---|---|---|
| before | 2.21 | 6.14 | 1.20 |
| after | 1.24 | 4.12 | 0.55 |
| 64 workers of 16 MiB, before | 3.74 | 8.29 | 2.15 |
| after | 2.78 | 4.25 | 0.01 |

The sample takes one row at random from every stride, so the order of a file can't fool it; the tests load
sorted and interleaved ones. Sampling blocks of rows would be cheaper, and would fail on those. The price is
that CSV and compressed HDF5 are decoded once more. For 8 million points on 4 workers, on a busy host, the
seconds before the build (the new code also has compression, so only the sample's share is a clean figure):

| | load + scatter, before | sample + load |
|---|---|---|
| .npy | 1.83 + 2.53 | 0.03 + 1.16 |
| CSV | 2.51 + 2.14 | 1.18 + 1.64 |
| HDF5 with gzip | 1.79 + 1.84 | 0.47 + 0.89 |
| a stored array | 1.95 + 1.74 | 0.35 + 1.39 |

## One level or two

A run has a piece for every bucket. With 1,000 workers of 128 MB that is 3.5 KB, which is why there were two
levels. Three things make one level go further:

- Runs take up to seven eighths of the cache, and the build collects a *group* of up to five buckets at once.
  That gives pieces of 25 KB there.
- `get_scattered` joins ranges that touch, so each bucket of a group still arrives in one stretch, and needs no
  second routing. It starts at a random holder: before, all readers went through the runs in the same order.
- A directory that is too large to scan is sorted by bucket, as a small exchange of its own (`Runs::index`).
  That took 0.9 s for 42 million entries.

**A wrong guess.** We took the size of the pieces for the whole problem, and tried it on 8 VMs with runs cut
short. Pieces of 19 KB made the sort 47.7 s and not 34.8, which is less than another rewrite would cost. So
d30f319 had one level only. Then both ran on the same 100 VMs, two levels as in a907688:

| seconds | sample and cut | load | refine | build |
|---|---|---|---|---|
| before, on other VMs | in the sort | 18 | | 101, the whole sort |
| one level, two runs | 2.0 in the second | 24.8 | | stopped unfinished after 69 and 64 |
| two levels | 13.3 | 23.9 | 28.0 | 25.6 with the top |

What 8 VMs could not show is that with one level every reader needs every holder. That is a million
connections, and each group waits for the slowest machine: for the last 25 s of the build's first phase the
median machine was mostly more than half idle. The second run also had an abort with nobody lost, when a worker
was silent for 15 s. These VMs had some bad links, which all-to-all traffic is sure to find. With two levels a
worker reads from a tenth of the holders, and the machines stayed busy. We don't know what held up its
sample, which took 0.4 s in the next run and 11.8 in that one.

So the plan has both (`trees/sort/sort_plan.h`). It takes two levels if pieces would be under 0.8 blocks among more than
256 workers, or under 0.2 blocks anywhere. Among few workers one level wins even with small pieces: 48 workers
of 12 MiB on one host took 28 to 30 CPU seconds in four runs, against 39.

Two levels now write three times and not four, in four or five long phases and not fourteen. A machine has
three districts, laid out turn by turn, so that points that don't compress can be discarded in thirds. That
form (b1dfc9d) has run with 300 workers on one host, but not on 100 VMs. With the disk's budget cut so that it
had to discard, and a machine killed at a random time, ten runs of ten gave the clean run's digest.
tests/cluster/test_two_levels.py now loses a machine in the second level on purpose: with caches of 4 MiB, a
million points are enough for the plan to take two.

## Smaller things

| | |
|---|---|
| Routing | Depths in the k-d tree differ widely, and 16 points abreast all waited for the deepest. Now those that arrive drop out: 62 and 82 ns a point among 14,000 buckets, against 138 and 99, on a noisy host. Dropping them only every second or fourth level was no faster. |
| The cut | 1.5 s on 1,000 workers, where it was 6. It is still one thread, but its sample is one dense array, and no longer 27,000 pieces from everybody. The planes themselves take 0.6 s, so we did not divide that. |
| Claims | A run's extents are asked for before it is filled, and a group's before it is collected. Workers waited 0.7 + 0.5 + 2.5 s for claims on 100 VMs, against about 10. |
| Parts of blocks | They now travel compressed, as whole blocks do. |
| Requests in bursts | So that those to one holder share a packet. On one host that changed nothing measurable (17 to 18 CPU seconds either way), and it was not timed alone on VMs. |

## Left

- **The goal was 55 s on 100 VMs, and this is about 80,** or 92 as that run went. Load, refine and build each
  keep both cores busy for most of their time, more than half of it in the kernel, the tunnel and the
  hypervisor. To do much better, the points must cross the network less than four times.
- One way would be to put a run's second copy on the machine that will read it. That saves a crossing, but
  gives up the bounded set of partners for backups, which is a fixed part of the design. It was later built in a form
  that keeps that set's purpose: [delivered-runs.md](delivered-runs.md).
- One worker of 4 GB on each of 8 VMs, with half of the full size's points, took 36.6 + 54.7 s before
  compression. 18 s of that were syncs, in which, we think, the worker's one loop thread drained a cache full
  of dirty blocks. On 400 such machines the plan is one level with pieces of two blocks; that is untried.
- A stolen group stays with its thief, and is an island with a halo of its own in every later sweep.
