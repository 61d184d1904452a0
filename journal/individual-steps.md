# Individual time steps

## The problem

One hard orbit set the pace of all bodies. Take a Hernquist halo of 200,000 (mass and scale radius 1, velocities from Jeans's equation), with a black hole of 0.01
and a softening of 0.001. It took 587 global steps to time 0.07. By the same criterion, body by body:

| Step below | 2^-12 | 2^-10 | 2^-8 | 2^-7 | 2^-6 | 2^-5 |
|---|---|---|---|---|---|---|
| Bodies | 4 | 43 | 751 | 7,800 | 63,000 | 123,000 |

**The roofline** is the sum of those steps, each rounded down to a power of two: 5.3 forces a body, or 110 times fewer. We take 10.7, in 8 passes over the store.

All times here are from 4 workers of 2 threads, with the store in /dev/shm, on 20 cores that other work kept at a load of 60 to 120. So the wall times are several times too long,
and the processor times (user and system) are the better measure. Nothing was timed on an idle machine or on a cluster.

## The design

A step is split as in Pelupessy's HOLD and in GADGET-4; trees/gravity/README.md describes it. Only one design was built. These were weighed on paper:

| Question | Taken | Not taken |
|---|---|---|
| What do fast bodies feel in a substep? | Only each other | All bodies, drifted: each substep would walk the stored tree, whose multipoles would be out of date |
| How many levels? | Those that a model of the costs picks from a census | One for each power of two, as in GADGET-4. Each level needs its forces once more than its steps, and a stored one also a sort. |
| How long is the longest step? | Any length, and substeps divide it by powers of two | A power of two of the run. Where all want one step, that would cost up to twice as many. |
| When are the fast bodies known? | After a pass that stores the forces | From the step before, which saves that pass, but makes a body fast one long step late |
| How do they return to the tree? | They drift with their mean velocity, and a mark leads to the true one | Patching positions, which needs a second kind of drift in the main job's inner loop |
| Do the steps depend on the cluster? | No; only where substeps run does, by the cluster that the run began with | A model of the real cluster would choose better, but a user's result and snapshots would change with it |

The model counts a step of n bodies as the lesser of 2 (n + s) in memory and n + 100,000 in passes, and 1.3 times that if it is split. Those three numbers are guesses that were not tuned.
The s comes from one thread's step in memory:

| Bodies | 2 | 30 | 100 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|---|
| Open space, ms | 0.02 | 0.035 | 0.095 | 1.0 | 10 | 91 |
| In a box | 11 | 11 | 10 | 12 | 25 | 117 |
| In a box, with coarse far images | 2.4 | 2.8 | 2.0 | 3.0 | 15 | 98 |

The fast bodies' pulls on each other are computed twice, in two trees, and subtracted. Their errors do not cancel, and act for the whole long step. So a long step has at most
0.25 / accuracy of the shortest. That limit is from an estimate, not from a measurement.

## What each change gained by itself

| Change | On | Before | After |
|---|---|---|---|
| A heavy body counts its pull on its nearest neighbour, and not the strongest that it could exert | 10,000 stars with Salpeter's masses and a hard binary; 486 global steps | 231 forces a body, 5.1 s | 8.2 forces, 0.9 s |
| Coarse far images in substeps | 32,768 in a box, z = 1 to 0.9 | 8.2 s, under perf | 7.0 s, and the same energies to seven digits |
| The forces are swept by buckets, and migrants are no longer sent once they have been of no use (measured together) | The halo with a softening of 0.002, side by side | 20.0, 19.7, 19.3 s | 17.3, 16.8, 16.9 s |

The acceleration alone is not enough of a criterion. A pair interacts at the steps of its slower body, and a black hole between two stars feels nothing.

## The marks

The halo in a tenth of the time of `--global-step`, with at most twice its error of the energy. **Met.** These are new seeds, run alternately, before the last change above.

| Halo | Global: steps | Wall, processor (s) | Worst error | Individual: forces | Wall, processor (s) | Worst error |
|---|---|---|---|---|---|---|
| Seed 2 | 419 | 186, 246 | 3.4e-5 | 10.6 | 7.7 and 8.4, 10.6 and 11.2 | 5.7e-6 |
| Seed 3, spline | 518 | 194, 291 | 3.3e-5 | 10.5 | 8.7 and 7.7, 11.5 and 10.5 | 2.9e-5 |
| Seed 4 | 535 | 161, 283 | 4.7e-5 | 10.6 | 7.6 and 6.6, 10.4 and 10.3 | 5.0e-6 |
| Seed 2, softening 0.002, to 0.2 | 561 | 246, 325 | 3.3e-5 | 20.3 | 22, 22 | 1.4e-5 |

The worst error favours individual steps, whose energy is known at fewer times. Over ten times the span, 71 steps, theirs was 2.8e-5, against 1.9e-5 for the global steps of the first tenth.

At most 5% slower where all bodies want one step. **Met side by side.** A Plummer sphere of 200,000 with a softening of 0.05 takes the same 31 steps. Four pairs of runs, each pair at once, differed by
+2.0, -1.2, +1.5 and -0.2% of wall time, and by -0.4 to -2.2% of processor time. With 6,000 bodies it was -0.5 and +3.5%. One after the other, under a load that changed, the individual runs were 18, 8 and 11% slower,
with 13, 0 and 2% more processor time. An idle machine should settle that.

## Other shapes

| Input | Global: steps, processor, error | Individual: forces, processor, error |
|---|---|---|
| The main job's points, 200,000, softening 1e-4, a short run | 13, 10.8 s, 8e-9 | 6.5, 7.2 s, 2.9e-8 |
| 10,000 equal stars with one hard binary | 550, 9.3 s, 3.1e-5 | 8.6, 0.8 s, 3.5e-6 |
| A cold collapse of 30,000 | 145, 25 s, 2.6e-4 | 100, 20 s, 3.0e-4 |
| The halo with 10,000 bodies, softening 0.003, to 1 | 1,004, 18 s, 2.6e-4 | 88, 1.8 s, 6.7e-4 |
| GADGET-4's box of 32^3, z = 63 to 0, before the three changes | 704, 380 s, 5.0e-4 | 378, 247 s, 9.7e-4 |
| The same from z = 1 to 0.8, after them | 41, 29 s, 1.7e-5 | 22.5, 14.6 s, 6.2e-5 |

At z = 0 both runs have 78 groups, the largest with 533 and 532 members; GADGET-4 has 75, and 548. The median particle is 0.222 Mpc/h from GADGET-4's with either kind of step, and 0.021 from its twin.

Bodies that take substeps in passes kept every bit through 11 killed workers and 3 kills of the whole job, and those in memory through 9 and 5.
With a nucleus of a quarter of 2 million bodies and caches of 32 MiB, the store peaked at 388 MB against 374, and a worker at 71 MiB against 67.

## What failed: chance encounters

A Plummer sphere of 6,000 with a softening of 0.003, far below its spacing, loses energy steadily. Our reading is that two bodies which a long drift brings close get there without the pull on the way in,
and then climb out in fine steps. So we tried to make a body fast only if it was too fast twice in a row, or by more than a margin. The worst errors to time 3:

| Steps | Forces | No black hole | One of 0.005 |
|---|---|---|---|
| Global | 484, and 1,823 with it | 2.8e-4 | 5.4e-5 |
| 182 equal ones | 182 | 1.4e-3 | |
| Individual | about 195 | 2.4e-3 | 3.0e-3 |
| With a margin of 1.4 in the step | 189 to 215 | 2.9e-3 | 3.6e-3 |
| Of 2 | | 1.9e-3 | 2.0e-3 |
| Of 2.8 | | 4.4e-4 | 2.2e-4 |
| Individual, a quarter of `--step-accuracy` | 396 | | 2.7e-4 |

Only a margin that breaks the criterion threefold helps, and it beats the equal steps that it tends to. So two errors probably just cancel there, and the margin was not kept. [A later change](bugs/individual-steps-lose-energy-in-chance-encounters.md) mended it. The figures here are from before that.

## Left open

- A split step of a stored tree costs about two global ones, since the stored forces usually leave the disks no room for the step in one pass.
- In a box a substep costs at least 2 ms, for its far images. In the small box above, the far images took over a third of all the time.
- Substeps in memory use one machine, and the others wait.
