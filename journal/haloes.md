# Haloes: centres, spheres and Vmax out of core

**The problem.** `fof` gave only a centre of mass, which loses over half of M200 in 9% of haloes, and anything better meant loading every
particle. The mark was five times the CPU of `fof`, also when one halo is larger than a cache.

All figures are CPU seconds of single runs on a host with a load of 35 to 80 on 32 cores: 4 workers of one thread, `generate clustered`,
a link of 0.2 spacings and at least 20 members. The largest halo has an eighth of the points.

| Points | Caches | `fof` | `haloes` | Ratio |
|---|---|---|---|---|
| 1 million | 128 MiB | 2.8 | 5.3 | 1.9 |
| 10 million | 128 MiB | 10.4 | 33.2 | 3.2 |
| 10 million | 256 MiB | 9.8, 9.6 | 29.5, 29.7 | 3.1 |
| ... with `--members` and three overdensities | 256 MiB | | 31.0 | 3.2 |
| 10 million; the largest halo takes 70 MB | 16 MiB | 14.0 | 66.3 | 4.7 |
| 1 million, `--min-members 1` (245,000 haloes) | 256 MiB | 2.8 | 12.8 | 4.5 |
| From Python, 1 and 10 million in memory, on the same cluster | 256 MiB | 3.4, 11.6 | 4.7, 32.0 | 1.4, 2.8 |

On GADGET-4's own snapshot (75 groups), at least three quarters of the centres are SUBFIND's very particle. The medians of M200c, M500c,
M200m and Mvir over SUBFIND's are 1 within 1e-7, and that of Vmax within 4e-5. The 90th percentiles of the masses are 1% to 6% higher,
presumably since we take the outermost crossing.

## Definitions that the issue left open

- **The potential is that of the members alone,** as in SUBFIND. That of all particles would pull a small halo's centre toward a neighbour,
  and needs a force evaluation.
- **R follows from M** and the density, so that M = 4/3 pi rho R^3 holds. It lies between two sorted radii.
- **Vmax is of the members.** With all particles, a satellite would get its host's.
- **`--min-members` is 20 by default.** Every lone particle in a cluster's outskirts has the cluster in its sphere, which costs much and means nothing.
- **`--members` is off,** since it takes another sort: under 5% here, and 8 bytes of output for each member.

## The centre

Members are sorted by halo and Morton key, and a thread builds a tree over one halo. Rounds of Barnes-Hut walks with rigorous errors
drop the members that can't be the deepest, and the last few get direct sums. So the answer is the direct sum's. Depths within 1e-10 are a
tie, which the lowest row wins, so neither the instruction set nor the workers show.

| Step, each on top of the last | Sources for each member of a halo of 125,000 | 10 million points |
|---|---|---|
| Taylor's remainder, inertia / gap^3, as the error | not counted | 65.6 (5.7 times `fof`) |
| A direct sum for the best leaf after each round, so that the cutoff has no error | 134 | not timed; 8.2 to 6.3 for 1 million |
| The multipole series' bound, inertia / (D^2 (D - radius)), and no copies of points | 66 | 29.5 |

The first angle was tried at 0.6, 0.75, 0.9 and 0.97: 76, 66, 97 and 115 sources. A wider one leaves too many candidates for the second round.

Not built: pruning whole nodes, since without softening a close pair makes any member arbitrarily deep. And a stored tree for each large halo,
which would use all threads, but costs some 25 phases for each.

## A halo larger than the cache

Members and cells are read through `Paged`, so one path serves all sizes. With caches of 16 MiB:

| | CPU | Wall |
|---|---|---|
| Direct-mapped pages of 64 records | 98, 122 | 102, 129 |
| Four ways, pages of 16, and read-ahead for scans | 81 | 66 |
| Pages of 4 cells, and half of the thread's memory for them | 66 | 48 |

The wrong guess was that the direct sums and Vmax, which stream the halo, did the reading. Counts showed 6.2 of 8.1 million misses in the second round's
cells: one leaf's walk touched more pages than there were, and used few cells of each.

## The spheres

A bound on the mass gives a radius, and the mass within that radius a lower bound. From the total mass this falls to exactly the outermost
solution, with no sort and no buffer. Nodes count whole until the bound is close. The haloes are first sorted by place, since in the order of their sizes each would read its own blocks.

## What is left

- One thread measures a halo, at about 2.5 microseconds a member. A halo of 10^8 members takes minutes, and begins again after a failure.
- Exactly equal depths, as on a ring, leave every member a candidate, and then cost N^2.
- Each satellite whose sphere includes its host walks the surface of that sphere, which grows as the host's members to the power 2/3.
