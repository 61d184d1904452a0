# Choosing a step cheaply, and looking ahead

## The problem

In a merger of 200,000 bodies, choosing a step cost as much as its forces. For two passing galaxies it cost 70 times as much, and [grew with the square](bugs/fast-galaxies-make-a-step-quadratic.md).
And individual steps saved little in a box: 469 forces a particle against 666, at 32^3. The [statistical limit on chance encounters](bugs/individual-steps-lose-energy-in-chance-encounters.md) gave every particle the step of two that touch, also on a cold lattice.

Unless they say otherwise, the figures are from one core of a busy host. Shares are samples of `perf` in the search over all others, in whole commands of ten steps.

## The search

The limits are those of before: the strongest pull of one neighbour, the tide of a far clump, the frequency within a core, and flybys. Only the search has changed.

| Change | Why it gains |
|---|---|
| A clump knows its heaviest member | One neighbour's pull was bounded by its clump's whole mass, which opened cells at every scale |
| Floors from the next step | Steps grow by at most a quarter, so nothing matters that such a step could bear. For a global step, nothing matters below the steepest acceleration. |
| A leaf's 16 groups walk in the lanes of a vector | The old walk halved runs of 1,024 points without regard to the leaves, one box at a time |
| Flybys share the clumps, and a leaf's unbound bodies walk together | See the bug |

These were built together, and not timed apart. Then:

| | Passing galaxies | Merger, one softening |
|---|---|---|
| Before | 70 | 1.0, with two softenings |
| The changes above | 0.31 | 0.19 |
| Close pairs without a branch, and with an estimated root; in memory, one set of clumps for all calls | 0.20 | 0.14 |
| Unrolled loops over the axes | 0.19 | 0.14 |

One whole command of a single step of the passing galaxies, with 100,000 bodies in each, took 1.0 and 1.3 times the CPU time of one with `--dt`, in two pairs of runs. Nothing was timed on a quiet machine.

With individual steps the merger's share was 0.26, since each body then has a floor of its own, and substeps a low one. That was before the long steps' growth was cut from 2 to 1.25.
A limit on growth alone would trap a run: twice the step may not pay for a split where eight times would. So a step that the limit has cut is followed by a search without a floor.

A body visits about two clumps, and sums 4 to 8 vectors of close pairs. Nearly all of those pairs only show that the core does not matter.
Screening by a body's own group would spare them, but could miss a nucleus that planes cut into eight. That was weighed and not built.
Deep within a softened core the sum is rough: among 1,500 bodies, two were off by over a rung. Adding the boxes' variance to the squared distance made that worse.

## Looking ahead

A pull allows a step of c r. A pair that closes in at the speed w gets to r / (1 + c w) within that step, unless it misses by more. Both bodies now count the heavier one's pull at that distance.
A body is thus fast if it comes close at any time of the step, which is the same forwards and backwards. That also replaces the separate search for a heavy body's nearest neighbour.
The factor is capped at 4. A source outside the batch has no velocity, and is taken to come head-on.

Plummer spheres with a softening of 0.003, to time 3: forces a body, and the worst error of the energy.

| Input | Global | The statistical limit, from its entry | Looking ahead |
|---|---|---|---|
| 6,000, seed 1 | 482, 5.1e-4 | 482, 3.9e-4 | 197, 1.4e-4 |
| Seed 2 | 481, 1.4e-4 | 481, 1.4e-4 | 196, 8.7e-5 |
| Seed 1, with a black hole of 0.005 | 667, 1.3e-4 | 557, 8.1e-5 | 202, 9.6e-5 |
| Seed 2, with it | 952, 1.1e-4 | 651, 3.7e-4 | 205, 7.5e-5 |
| 1,500 | 514, 6.3e-4 | 504, 2.8e-4 | 219, 1.1e-4 |

The box of 32^3 fell from 469 forces to 330 by this alone.

## The default

tests/cluster/test_small_systems.py draws eccentric binaries, triples, collapsing groups, figure eights, rings and nuclei, and puts them into a cluster of 1,000. In 20 seeds there were 101 of them.

| Errors above 2%, and above twice those of the other steps | Systems |
|---|---|
| With individual steps | 1: a binary, 3.6% against 0.3%. Alone with global steps it had 1%. |
| With global steps | 37 |

A global step follows the forces of one step before, so it is too long on the way into each close passage. Individual steps took 20 to 350 forces a body, and global ones thousands. So individual steps are the default again.

## What is left

- Close passages within a few softenings are coarse with either kind of step. A collapsing group may lose tens of per cent of its energy with individual steps, and several times all of it with global ones.
- A stored run's first step needs a pass of its own for its length, so a single step there costs 1.5 times one with `--dt`.
- A group of outliers whose forces cancel, right beside a dense clump, walks that clump's surface.
