# The potential was off in a light clump

**How it showed.** `nbody --forces` without softening gave the bodies of a tiny, light clump within a cluster a potential that was up to 0.7% off, at an `--accuracy` of 0.001. Their accelerations were right.

**Found by** an independent check of the science commands.

**Cause.** A source's tolerance was a share of the target's acceleration. In such a clump that is huge, while the potential comes from the cluster. So the cluster's cells were taken wherever their series converged at all.

**Fix.** In a tolerance, the acceleration now counts as at most the potential over the distance of the sources, times `tuning::kMostOverPotential`. That holds for the vector kernels and for the walks in float64.

| That factor | The worst error in random clumps |
|---|---|
| None | 6.3e-3 of 150 |
| 10, without the walks | 3.9e-3 of 150 |
| 10 | 3.8e-3 of 150 |
| 3 | 2.0e-3 of 150 |
| **1** | 5.8e-4 of 400 |

**Test.** `Accuracy.ThePotentialWithinALightClump` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** For a million clustered points, gravity took 4%, 14% and 6% more CPU time in three alternating pairs of runs on a shared machine. For a Plummer sphere no change showed. Forces change within their accuracy.
