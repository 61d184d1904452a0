# The time that is left of a run

A box of 96^3 said "4 min 41 s left" after 20 s, and took 52 minutes. The estimate counted steps of the present length, and the first steps of a box are its longest. With individual steps a count of steps also says little of the work.

Progress now counts forces. No trend can be seen while the steps are at their limit, so the growth comes from a model. Two touching particles need sqrt(0.046 / 2 eta) (spacing / softening)^1.5 steps for each factor e of expansion.
The rate is taken to grow from its present value by a multiple of that, times a^0.7, until today: 3 times for global steps, and 1.3 for individual ones.
Those three numbers were fitted to boxes of 32^3 and 64^3, both with a spacing of 1.56 Mpc/h and a softening of 0.05.

The box of 64^3 on one core, with individual steps. These are two runs.

| Share of the time that had passed | 6% | 22% | 44% | 73% |
|---|---|---|---|---|
| The whole time that a count of steps implied, over the true one | 0.29 | 0.40 | 0.66 | 0.84 |
| The same with the model | 0.58 | 0.69 | 0.79 | 0.95 |

For global steps the model gives about 680 at the start, where there are 778 and a count of steps gives 131.

**What is left.** It is still too hopeful, because an early force was cheaper than a late one. The model was not checked at another resolution. In open space there is none, so a collapse ends later than it says.
