# Chosen steps followed only the net acceleration

**How it showed.** In three ways, each with exit code 0. A bound body that started at the centre of a softened star took all of `--until` in one step, and escaped.
With `--individual-steps` a figure-eight triple blew up. A flyby at a speed of 1000 was over within one step, and gave no kick.

**Found by** independent checks of the science commands.

**Cause.** A step's length came from the net acceleration at one instant. That can cancel, and says nothing of speeds.

**Fix.** A short walk (trees/gravity/surroundings.h) finds two measures that can't cancel: the strongest pull of one neighbour, and the squared frequency within the softening.
A body whose squared speed is over three times its potential also limits all steps (flyby.h, since [a later fix](far-mass-hides-a-flyby.md)).

**Trials.**

| Criterion | A halo with a black hole: error of energy | Steps of a Plummer sphere | Steps of a cosmological box | Time for 200,000 bodies |
|---|---|---|---|---|
| The net acceleration | 5.9e-4 | 134 | 495 | 1 |
| Also the tide, the sum of m / s³, and the greatest m / s² | 2.2e-3 | 185 | 690 | 2.3 |
| The fix | 5.3e-4 | 134 | 495 | 1.4 |

The tide's sum has a logarithm from far masses, which a real orbit does not feel. It also made each chance pair fast once it was within the softening, and such a pair misses the pull on its way in, and loses energy on its way out.
Taking the shorter of the old step and the new one does not mend that: the first trial already did so. In the fix, a neighbour at no distance counts only as much as at the peak of its pull.
Both measures then fall quickly with distance, so the walk leaves out all that can't matter beside the body's own acceleration.
The potential alone would cost no walk, but as a bound on the frequency it is far too loose in a galaxy.

**Test.** tests/cluster/test_step_lengths.py.

**Cost.** A chosen step takes 1.4 times as long for 200,000 bodies or a box of 32,768, and twice as long for a few thousand, in single runs on a shared machine. Fixed steps cost nothing more.
A gas of unbound bodies takes many more steps: the 10,000 points of `generate clustered`, whose speeds are thousands of times that of escape, take 2,342 for 22, each two to three times as dear. The manual's example is now a star cluster.

**Limits.** The energy of an orbit deep within the softening swings by up to 6.5% of its small excess over rest, as that of an orbit at the softening's edge always did. It does not drift, and falls with `--step-accuracy`.
A passage that adds little to the potential of either body sets no step, as in any collisionless code.
