# Gravity: how little arithmetic will do

The solver took about 930 ns a point and step on a Zen 3, and the main job's goal leaves it 480. Its AVX2 kernels had been written for 32 registers of 16 lanes,
so we expected spills and emulated masks to hold most of that difference. They did not, and **the goal is missed.**

Times are CPU ns a point on a crowded Xeon, for 2 or 4 million of the job's 60 million points in memory. The rivals ran at the same time on one core. Nothing was timed on the Zen 3.

| | Before | After, with the [cheaper sample](gravity-sample.md) |
|---|---|---|
| AVX2; AVX-512; any processor | 1,060; 779; 2,944 | 900; 693; 2,585 |
| 4 million clustered points, another seed: AVX2; AVX-512 | 1,256; 853 | 1,067; 753 |
| A Plummer sphere with unequal masses, where one call of 64 now runs again | 790; 544 | 754; 530 |
| Scattered targets, 1,400 in a call, with AVX2 | 3,218 | 2,593 |

The job's interactions and its rms error are the same to three digits.

## The roofline

A loop of nothing but 256-bit multiply-adds takes 0.255 ns for each on this host. A point needs these multiplications:

| | Registers | Multiplications in each | ns at that rate | Measured |
|---|---|---|---|---|
| Pairs (P2P) | 60 | 9 | 138 | 250 |
| Multipoles at points (M2P) | 3.8 | 60 | 58 | 90 |
| Multipoles to series (M2L) | 2.4 | 136 | 83 | 155 |
| Opening tests, and their lists | about 9 | 9 | 21 | 135 |
| Opening leaves, nodes, the prefetcher, and storing | | | about 15 | 180 |
| Walks in float64 | | | about 20 | 90 |

So the three heavy loops alone need 280 ns, and run at 56% of that peak. All loops took about 0.2 ns for each instruction, whatever their spills.

## Kept

| Change | By itself, with AVX2 |
|---|---|
| Traceless moments, whose traces count only where the softening shows: 53 multiplications for a field, not 65 | M2P 108 to 95 |
| Ranks 3 and 4 share their products, and rank 4 takes two loops of 11 sums | 43 to 32. The loop before them makes the products, which took back its gain from the traceless moments |
| Both halves of a group take a source together, and a target finds itself by one comparison of vectors | P2P 268 to 261; for scattered targets 464 to 282 |
| The test for clumps is skipped for a register without a small source | 74 to 56 |
| Horner's rule for a series at points: 220 instructions, not 580 | 41 to 34 |
| Chunks of 384 sources, so that most targets sum across lanes once | 13 to 8 |
| A walk's test is squared, and needs no root in float64 | 32 to 23 |
| A walk copies a leaf only in the precision that it needs | 30 to 23 |

## Not kept

| Idea | Result |
|---|---|
| A group's close points in one list, in the lanes, with distances multiplied out (98e0f047) | 12 operations for 14, but as many multiplications. The loop took 155 for about 200, and the list took the difference. With prefetches and two sets of sums: 929 against 922 |
| A test for each half of a group, by its points, with the halves sorted | 22% fewer pairs at the same error, but 36% more M2P, and the tests. No gain by the count of operations |
| A level of 64 or 128 points between leaves and groups | A fifth fewer M2L, for 5% more error and longer lists. Slower, also since calls then ran again |
| A fifth rank in the targets' series, from point masses | The error falls from 5.36e-4 to 4.92e-4. Spent again, that is 6% fewer M2L and 10% fewer M2P, for 30% more operations in each M2L |
| No third moments in M2L | 6.03e-4. By the counts, making up for that costs more than it saves |
| Cells of three aligned lines, of which a test reads one | 934 against 935 |
| Clang; GCC's scheduling before allocation; its tuning for Zen 3 | 948, 939, 943 against 941 |
| A close source's own pull raises the rounding that it may have | Half as many points in float64, no gain in time, and a little more error |
| Offsets of children by one vector subtraction | 7 ns slower |
| A walk converts a cell's moments once for all its registers | 2 ns |
| Leaves cut along the axis of greatest variance; along the principal axis | 2%; 6% fewer pairs, and 1.5%; 5% less error. Only counted: the sort would pay for it, and the search needs boxes |
| Mutual pairs | The bare loop takes 2.3 ns a register for 3.2. Not built: about 60% of the pairs could use it, and a result would have two writers |

**Could a better test need fewer pairs?** For 11,000 groups we took the true error of each near group's multipole, and counted the groups that must be summed by pairs for the same total error.
Today's test needs 28.9. The distance to the nearest point gives 27.6, the true fourth moments 28.0, and the true acceleration 29.5. All three give 26.0, and knowing the error itself 21.7.
The shares of the tolerance and the opening ratio are still at a flat optimum.

## Wrong guesses

- llvm-mca 14 gave 7.5 cycles on a Zen 3 for every form of the loop over pairs. That fits one multiply-add a cycle, where the processor has two, so it could not rank them.
- GCC 12 assigns a struct of AVX2 registers through the stack, in halves. That made one loop of 35 instructions 72 long, and hid the first gains.

What is left is some twenty parts of 10 to 50 ns each. Half of the time would take fewer interactions, and so a larger error.
