# The main job's smaller kernels: search, sort and codec

## The problem

Apart from gravity, the main job spent about 550 ns a point on the search, 310 on sorting and 340 on the codec. Counted
operations put their rooflines at 60, 100 and 80. Another 900 ns had been booked as cache hits, bookkeeping and `malloc`.

All figures are CPU time on a Xeon whose cores were shared with other work. A 512-bit operation took 0.36 ns there, and
not the 0.2 of the rooflines. Rivals ran at the same time on neighbouring cores, or in turns. The whole job varied by a quarter
from run to run, so it could not show gains of this size, and each kernel was timed alone.

## The search

With k = 8, a pack of 16 queries tested 45 boxes of groups, measured 21 groups, and inserted 81 of their 330 points. That is
5,400 vector operations: 2,840 to measure, 1,940 to insert and 630 for the boxes. At this host's rate the *design* therefore
needed 120 ns a query. The 60 ns of the roofline assume that each query's radius is known beforehand.

What was kept:

- **A test by dot products**, with the candidates in the lanes: 4.5 operations for a query and a group, and not 8. It may pass
  too many candidates but never too few. Only those that pass are measured by differences, so the keys are as before.
- **Conversion and the float64 pass in lanes**, by 128-bit loads and one interleave. The float64 pass fell from 75 to 63 ns.
- **Checksums in lanes** (`NeighbourSearch::neighbourhood`): 16 ns.

The first two gained 18 to 23 ns together, half of it in the float64 pass. In all, on a million points in memory:

| ns a query, medians of three | Before | After |
|---|---|---|
| k = 1 | 231 | 193 |
| **k = 8** | **414** | **347** |
| k = 16 | 698 | 558 |
| k = 32 | 1,388 | 1,137 |
| k = 64 | 3,619 | 2,970 |
| k = 8, AVX2 | 498 | 465 |
| k = 8, plain | 805 | 812 |
| k = 8, a uniform periodic box | 462 | 361 |
| k = 8, as many separate queries | 464 | 399 |
| k = 8, a thirtieth as many, like a step's arrivals | 1,941 | 1,723 |

The answers were the same in every run. **We had expected 255 for k = 8.** What did not pay:

| Option | Guess | Outcome |
|---|---|---|
| Take all offers of a pair of leaves in stages, each one flat loop (bb149a2e) | Mispredictions are a large part | 378 against 375, and 1,965 against 1,686 for scattered queries, whose bounds go stale |
| Sort a group's keys, and merge them by Batcher's network | A third off the insertions for k = 32 | 3 to 8% slower for every k from 8 to 64 |
| Make a leaf's packs only when the traversal reaches it | A batch does not fit the L2 cache | 359 against 361 |
| Also prefetch lists and copies for the float64 pass | The same | 365 |
| Test each pack against the source leaf before its groups | Half of those visits find nothing | 359 |
| Keep 251 converted leaves and not 127 | Each point is converted 4.2 times | No change beyond the noise |
| Decode labels in vectors | The float64 pass is bound by instructions | No change: it waits for the copies |

No part is now more than a third of the search. Leaves of 1,024 points take 303 ns, so about 45 ns go to visiting small
leaves, but gravity needs those. A prototype that guessed each radius, and so inserted nothing, gained as much as all of the above,
but only for k = 8 with AVX-512. The search remains at about three times its design's roofline, and six times the ideal.

## The sort

ns a point for one sort of 300,000 points after a drift, with multipoles. The job sorts three times.

| | ns |
|---|---|
| Before | 93 |
| The order within leaves by counting keys and compressing vectors | 79 |
| And multipoles in whole vectors (4 ns), and Morton keys without variable shifts | 72 |

A key holds a coordinate and the point's index, so no two are equal and bisection always finds the cut. That also makes the order the same
for every instruction set. The groups are as compact as before: the sum of their diagonals moved by 0.002%.

Alone, on leaves of 120 to 240 points, the order took 26 ns and now takes 17 with AVX-512 and 19 with AVX2. **Plain code lost:** it takes 40, and took 65
while it counted by a library's `popcount`. We accept that, in place of keeping two algorithms that would have to agree.

Radix digits of at most 11 or 9 bits, in place of 15, lost 1 to 4 ns. What remains is mostly three passes over the points in memory,
at 11 ns a cache line on this host.

## The codec

In the job, expanding a block took three times as long as in `bench/micro/compression`, which expands into a warm buffer.
Our first guess was the count of instructions. But most of it was waiting for memory: the loops go backwards and with a stride.

| us for 64 KiB of 36-byte records, single runs | Pack, warm | Unpack, warm | Unpack, from memory |
|---|---|---|---|
| Before (AVX2) | 8.1 | 8.8 | 21.5 |
| Two tiles in a 512-bit vector | 6.5 | 7.6 | 18.8 |
| AVX2, with prefetching and a cheaper plan | 7.2 | 8.7 | 14.8 |
| All three | 4.6 | 6.2 | 13.3 |

Only reading such a block from memory takes 11 us. The bytes on disk are the same.

## Cache hits, copies and `malloc`

We looked for a caller with very many small checkouts, by sampling stacks. The largest was the scalar reference walk, which has gone.
What is left on the compute threads is spread thin, in ns a point: hits 74, `memmove` 65, `malloc` 58, and 41 for zeroing blocks
that are checked out to be overwritten. No caller that the samples named had more than 4. Two thirds of the stacks could not be unwound.

The event loops copy another 100 to 160 ns through the disks' bounce buffers, which pay on a real disk. The kick and the drift
are four passes over a batch, of 12 to 23 ns each. They were left as they are.

## The search with AVX2

A second look found the profile flat: insertions 26%, the test by dot products 13%, boxes and their loops 35%, and the float64 pass 13%.
Three guesses were tried, and none was kept.

| Guess | Outcome |
|---|---|
| Keys order as integers, and a Zen 3 compares those on twice as many ports | In the job there, 433 to 441 ns a point, against 428 to 431. No change on the Xeon |
| A minimum in place of an addition and an OR saves a fifth of the dot products' operations | 314 to 317 ns in memory, against 308 to 310 |
| BMI's instructions shorten the loops over sets of groups | Within the noise |
