# The time that is left of a run

A box of 96^3 said "4 min 41 s left" after 20 s, and took 52 minutes. The estimate counted steps of the present length, and the first steps of a box are its longest. With individual steps a count of steps also says little of the work.

Progress now counts forces. No trend can be seen while the steps are at their limit, so the growth comes from a model. Two touching particles need sqrt(0.046 / 2 eta) (spacing / softening)^1.5 steps for each factor e of expansion.
The rate is taken to grow from its present value by a multiple of that, times a^0.7, until today: 3.5 times for global steps, and 2 for individual ones.
Those three numbers were fitted to boxes of 32^3 and 64^3, both with a spacing of 1.56 Mpc/h and a softening of 0.05.

The box of 64^3 on one core, with individual steps. These are three runs, the last on a host so busy that it took twice its CPU time.

| Share of the time that had passed | 4 to 7% | 22 to 27% | 44 to 50% | 73% |
|---|---|---|---|---|
| The whole time that a count of steps implied, over the true one | 0.29 | 0.40 | 0.66 | 0.84 |
| The same with the model, fitted to the forces (1.3) | 0.58 | 0.69 | 0.79 | 0.95 |
| Fitted to the times (2), since an early force is cheaper than a late one | 0.56 | 0.86 | 1.02 | 1.08 |

For global steps the model gives about 770 at the start, where there are 778 and a count of steps gives 131.

**What is left.** The model was judged on the box that it was fitted to, and not at another resolution. In open space there is none, so a collapse ends later than it says.
