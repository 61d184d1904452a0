# Where a box's forces go

## The problem

A box of 64^3 and 100 Mpc/h, with a softening of 0.05, runs from z = 49 to 0. GADGET-4 computes 226 forces for each particle, in about 1,190 CPU seconds. The marks were 300 forces and half of that time, with P(k) within 1%.
GADGET-4 was not run again: its figures are from a slower host, where 0.3.0 took 1,304 s for 935 global steps from second-order initial conditions. The runs here start from the example's script.

## The roofline

From the accelerations in five snapshots of a box of 32^3 at the same resolution, with steps of at most 0.03 in ln a:

| Scheme | Forces a particle |
|---|---|
| Each particle its own step | 170 |
| Powers of two, and the active particles feel all others | 211 |
| Our split steps, with the best levels | 299 |
| ... if a step could also be divided by 3, 5, 6 or 12 | 297 |
| ... if n substeps took n forces and not n + 1 | 262 |

So the levels' choice had little left to give. The second scheme needs a tree of all particles for each substep, which a store can't afford. The last could be reached by one solution with weighted masses for a closing and an opening kick,
but the weights depend on a plan that needs those forces. Neither was built. That left the 130 steps of 0.03, which only keep linear growth right.

## Kicks that follow the growth

In the growing mode the force goes as D, and the momentum as a^2 dD/dt. Kicks and drifts that are weighted by those make that mode exact for any step, as in FastPM. We use the local powers of a, from Omega_m^0.55, so no table of D is needed.
For an orbit in a halo the weights of an opening and a closing kick cancel to second order.

| Steps | Error of linear growth from z = 49 | Forces to z = 3, at 32^3 | Worst P(k) there, against steps of a fifth of the `--step-accuracy` |
|---|---|---|---|
| The textbook's, 0.03 | 2e-4 | 99 | 0.08% |
| Weighted, 0.04 | 8e-6 | 87 | 0.02% |
| Weighted, 0.05 | | 82 | 0.02% |

Global and fixed steps stay the textbook's, since they are what results are checked against. A run records which steps it began with, because a replay must compute the same lengths again.

## The box of 64^3

One core of a busy host, one run each. P(k) is compared with the first row's, in twelve bins up to 6 h/Mpc.

| | Long steps | Forces | CPU s | Written, GB | Worst P(k) | Worst error of the energy |
|---|---|---|---|---|---|---|
| 0.3.0 | 778 | 778 | 875 | 9.9 | | 4.1e-4 |
| [Looking ahead](cheap-steps.md), [in memory](resident-runs.md) | 218 | 310 | 178 | 0.24 | 0.34% | 4.2e-4 |
| Weighted, 0.04 | 205 | 299.5 | 134 | 0.22 | 0.27% | 1.3e-4 |
| **Weighted, 0.05** | 201 | **295** | **138** | 0.24 | 0.38% | 1.3e-4 |

The times scatter by a quarter with the host's load, and the last two rows also have a faster solver. Nothing was timed on a quiet machine. Scaled by the two runs of 0.3.0, 138 s is about 0.2 of GADGET-4's time.

Costs that suit memory (no price for a split, and none for syncs) took the box of 32^3 from 330 forces to 327.

## What is left

- **In the box of 32^3, P(k) at z = 0 was 1 to 5% above that of global steps at k > 3 h/Mpc,** in three runs, and up to 1.6% below at z = 0.3. 0.3.0's individual steps gave 1.3%, and other global steps 0.35%.
  We take it for the timing of a few mergers, since the sign changes and the larger box does not show it, but did not prove that.
- The margin to 300 is 2%, and a box with heavier haloes will take more.
- Each thread's solver sums the far images anew for every substep, which is a sixth of the time at 32^3.
