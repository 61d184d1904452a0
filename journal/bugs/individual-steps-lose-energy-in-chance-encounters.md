# Individual steps lost energy in chance encounters

**How it showed.** With few bodies and a small softening, the same command conserved the energy up to 55 times worse than under cf3b00f3.

**Found by** [the author of those steps](../individual-steps.md#what-failed-chance-encounters), and mended in [an independent check](../check-of-deltas-and-steps.md).

**Cause.** A body's step followed its present acceleration, which does not foretell an encounter. A global step is short because some pair is always close.

**Fix.** Each body also counts the pull of the closest pair that is to be expected among N bodies, at the median spacing and mass of the 128 points around it in the tree.
The factor comes from Poisson's statistics, and was not tuned. And a step that is not split is now exactly the global one. It used to follow the present forces, and so
was short only on a pair's way out.

The table has forces a body, and the worst error of the energy. The spheres have a softening of 0.003 and run to time 3. Each figure is of one chaotic run.

| Input | Global | Before | The expected encounter alone | Both changes |
|---|---|---|---|---|
| Plummer, 6,000, seed 1 | 482, 3.9e-4 | 193, 2.5e-3 | 490, 6.3e-4 | 482, 3.9e-4 |
| Seed 2 | 481, 1.4e-4 | 193, 2.9e-3 | 488, 5.6e-4 | 481, 1.4e-4 |
| Seed 1, with a black hole of 0.005 | 656, 1.2e-4 | 198, 2.7e-3 | 568, 3.5e-4 | 557, 8.1e-5 |
| Seed 2, with it | 951, 1.8e-4 | 201, 3.1e-3 | 641, 3.6e-4 | 651, 3.7e-4 |
| Plummer, 1,500 | 514, 6.3e-4 | 217, 2.9e-4 | 492, 9.8e-5 | 504, 2.8e-4 |
| The Hernquist halo of 200,000 with its black hole | 419, 3.6e-5 | 10.6, 4.9e-6 | 15.6, 2.1e-5 | 15.6, 2.1e-5 |

**Cost.** Such spheres gain little or no time any more. The halo takes 7.5 processor seconds, where it took 5.2, and global steps take 129.

**Test.** `test_chance_encounters_cost_little_more_energy_than_with_global_steps`.
