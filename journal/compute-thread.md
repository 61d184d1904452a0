# A quarter off a step's compute thread: missed

With its store in memory the [main job](main-job-0.2.md) still takes 16 s, of which the steps take 13. A worker's one compute thread is their
critical path, so we aimed to take a quarter off it. **We took off less than 1%.**

Nothing here was timed on the Zen 3. Times are CPU ns a point on a crowded Xeon, with the AVX2 kernels.

## Where the thread's time goes

From one profile of `bench job --workers 3 --machines 3` with its store in memory, over 11.3 million points and three steps:

| | ns a point and step |
|---|---|
| Pairs (P2P) | 282 |
| Multipoles to series (M2L) | 147 |
| Opening tests and their lists | 160 |
| The search, spread over the three steps | about 160 |
| Multipoles at points (M2P) | 110 |
| Walks in float64 | 83 |
| Opening leaves; series at points, and storing; the prefetcher | 43; 28; 26 |
| Ordering, partitioning and summarizing the next tree | 37 |
| `memmove`; cache hits; joining columns; moving; kicking; `memset` | 9 to 17 each |

The last two rows include the first sort's share, and the last one the checks'. The [roofline](gravity-arithmetic.md) of P2P, M2P and M2L is 280 together.

## What was tried

The solver alone ran on 2 million clustered points in memory, in calls of 16,384. The rivals ran at the same time on one core, once unless the row says otherwise.
Compare figures only within a row.

| Change | Before; after | Kept |
|---|---|---|
| A leaf's points are rounded four at a time, straight into columns, and four floats are widened by one instruction. Three seeds, and a Plummer sphere | 1,007, 1,017, 1,081, 713; 1,005, 1,015, 1,081, 715 | No |
| P2P in stages: a pair's root is taken 1, 2 or 4 pairs before its sums; only its squared distance, one pair before | P2P 380; 395, 407, 404; 377 | No |
| P2P by dot products, with both halves of a group sharing each source point's loads: 28 instructions for 36 | P2P 348; 327. In all 1,072; 1,056, and with unequal masses 1,021; 1,001 | No |
| The same with AVX-512 | P2P 225; 259 | No |
| M2P for both halves of a group at once | M2P 113; 121 | No |
| `-O3`, BMI, and copies 32 bytes wide | No function gained beyond the noise | No |
| No `const` on the kernels' local structs | 1,060; 1,051 | No |
| Opened cells' children: prefetching only their first lines; prefetching earlier; not prefetching | 1,115; 1,133, 1,123, 1,133 | No |
| The prefetcher prefetches its own nodes and children. Three seeds, and a Plummer sphere | 928, 1,015, 1,034, 691; 917, 1,009, 1,034, 689, which is near the noise | Yes |
| `kSmallBesideBox` of 0.25. Three seeds, and a Plummer sphere | 1,097, 1,126, 1,149, 769; 1,079, 1,116, 1,131, 769 | No |
| Tolerances 1.5 times as large for groups and points, on the same sets | 1,097, 1,126, 1,149, 769; 1,114, 1,131, 1,177, 872 | No |

The dot products are in the commit "Sum pairs of points by dot products with AVX2". They need as many multiplications and twice the loads. A Zen 3 has
pipes of its own for the additions that they save, so we expect less than the Xeon's 1.5% there. That does not pay for a second kernel with its own rounding.

`kSmallBesideBox` also limits how many sources scattered targets open. Its effect on their time and memory was not measured, so it stayed.

## Wrong guesses

- **That P2P waits for its chains of dependent operations.** Staging them gained nothing, and a fifth fewer instructions in its loop gained only 6%.
- **That the gap between the error and the accuracy is there to spend.** Larger tolerances saved 4 to 5% of the clustered sets' pairs. But the samples grew by half, and 2 to 8 calls
  of 128 ran again, so every set got slower. The error can rise only if a call's own sample no longer has to vouch for it, which [lost before](gravity-sample.md).
- **That prefetches would hide the opening tests' cache misses.** They moved the waits from one function to another.
- The dot products first took 390 to 480 ns. GCC 12 kept the members of a `const` local object in memory while its constructor summed into them. Without the `const` they stayed in registers.

The search, the passes of trees/motion, the arrivals' calls, and the sizes of leaves and groups were not varied.
