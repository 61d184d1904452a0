# The default steps blew up a triple of equal masses

**How it showed.** Three of 1,003 equal stars were on the stable figure-eight orbit. Within five periods they were unbound and 64 times as far apart, and the run exited with 0. Global steps keep their energy to 0.4%.

**Found by** an independent check of the science commands.

**Cause.** `Rungs::of` goes by a light body's net acceleration at one instant. The pulls on the middle star cancel, so it is slow for a whole long step.

**Fix.** Global steps are the default again, for the command, Python and C++. `--individual-steps` asks for the others. A resume takes its kind of steps from the saved run, so one that 0.2.0 began keeps them.

**What remained,** until [a later fix](steps-follow-only-the-net-acceleration.md). With `--individual-steps` the triple still broke up. The criterion needs a quantity that can't cancel. These were tried in a NumPy model, but none in the product, for lack of time:

| Criterion | The triple's error of energy | A nucleus swells | Steps of a Plummer sphere |
|---|---|---|---|
| Net acceleration | 1,400% | 51-fold | 1 |
| Strongest pull | below 0.1% | 47-fold | 1.00 |
| Sum of the pulls' sizes | below 0.1% | 27-fold | 1.52 |
| The tide, the sum of G m / (r² + ε²)^1.5 | 1.4% | 1.04-fold | 1.00 |

Individual steps should become the default only once random small, symmetric systems keep each subsystem's energy as with global steps.

**Test.** `test_a_figure_eight_within_a_cluster_stays_bound` and `test_a_resume_keeps_the_steps_of_its_run` in tests/cluster/test_nbody_defaults.py. The tests of test_individual_steps.py now give the option, and are otherwise as they were.

**Cost.** By default, one hard orbit again sets the pace of all bodies: in the tests of individual steps, that takes from 3 to over 50 times as many forces. `--snapshot-every` counts those shorter steps.
