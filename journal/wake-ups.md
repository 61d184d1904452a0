# What a block costs in CPU: wake-ups, not bytes

On two-core VMs with 10 workers each, every core is busy, so whatever moving blocks costs is taken from
the job. We profiled one whole machine of eight, at 9b409da.

| % of its time | uniform reads | gravity | load |
|---|---|---|---|
| the programs' threads | 9 | 57 | 56 |
| the loops' threads | 40 | 19 | 17 |
| the VMs' tunnel | 23 | 9 | 14 |

A uniform read took 870 us of a machine's two cores, where a bare call of 64 KiB takes 45
(transport.md). We expected copies and checksums, but they were a tenth of the loops' time, and no
function had more than 2.4% of the machine's. Even a lookup in a small hash table showed. Gravity
switched threads 20,000 times a second, seven times for each block that moved, and we take it that each
switch starts with cold caches. So the aim is fewer events, each with more blocks.

## Kept: bursts

Frames of one turn already shared a system call, but most turns had one frame: a block was flushed
as it was finished, and a prefetch started as it was asked for.

- Finished blocks wait until there are eight, or their extent ends (bf02d58).
- While loads are under way, a prefetch waits for the next of them to end, for a miss, or for fifteen
  others. A full window is refilled by a quarter at a time (f822a2c). Neither needs a timer.
- The disk's completions don't interrupt a running thread (37d9a3a).

| | before | after |
|---|---|---|
| 6 workers on a busy host, two steps: thousand context switches | 243, 218 | 147, 147 |
| ... calls of `sendmsg` | 123, 125 | 64, 64 |
| ... CPU seconds | 78 | 78 |
| 8 VMs, one step, one run each: seconds | 121.6 | 114.9 |
| ... CPU seconds | 1,007 | 969 |

These VMs drift by as much as that from one run to the next, so the counts are the firmer result.

**Spinning** now goes on only for a millisecond after the program's thread last had to wait (9830392).
A program that computes while its blocks arrive gains nothing by it, and had paid 8% of its CPU.
With all four changes, on an idle host of 32 cores, in alternating runs:

| | before | after |
|---|---|---|
| the job without steps: CPU seconds | 103, 98, 102 | 91, 90, 95 |
| ... seconds | 7.4, 7.8, 8.1 | 7.4, 7.6, 8.3 |
| Zipf, 384 MiB: thousand reads/s | 118, 111, 113 | 129, 124, 111 |
| Zipf, 128 MiB, prefetched | 132, 113, 114 | 129, 132, 105 |

## Tried, and not kept

On 8 slow VMs, one run each. The job has one step and caches of 48 MB.

| | uniform reads/s | the job: CPU s |
|---|---|---|
| as it was | 12,300 | 499 |
| the cache in huge pages | 14,300 | |
| the heap in huge pages, and longer free lists in `malloc` | 15,100 | |
| both, and the window refilled by halves | | 494, and 3 MiB more memory |
| the loops' threads as `SCHED_BATCH`, so that they preempt nobody | 13,000 | |
| all of those | | 472, and 6 MiB more |

The reads' first run was probably just slow. `SCHED_BATCH` may be worth 4%, but a later run with an
unrelated change made 482, and where cores are few it would delay every answer to a peer.
On other machines, uniform reads made 18,700 and 20,300 a second with BBR, 19,900 with CUBIC and 19,800
with Reno. Hedges are 1% of gravity's fetches on 8 machines, and were left alone.

Not tried: Unix sockets within a machine, which would save some of TCP's work but no wake-up; and reading
a machine-mate's file directly, which would save them all.

## Memory for each link

A worker with 405 open descriptors, in a job of 300, had 0.6 MiB more on its heap than one with 53
in a job of 20. At that rate, links to and from a thousand peers on two lanes take about 7 MiB, which
would be most of what the first sort adds between 80 workers and 1,000 (25 and 35 MiB beyond the cache).
We have no profile of the heap at that size. Two tables that grow with the peers were cut, by reasoning
alone: an idle link gives back its table of calls, and a holder remembers a quarter as many askers.
Of that worker's 23 MiB, 18 were the pages of the program and its libraries.
