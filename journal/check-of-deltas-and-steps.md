# An independent check of deltas, accumulating and individual steps

Real processes ran on a loaded host, and what they read was compared with NumPy.

| Found | |
|---|---|
| [Deltas filled a quota that had been enough](bugs/deltas-fill-a-quota-that-was-enough.md) | Fixed |
| [The record of many deltas passed the bound on memory](bugs/record-of-many-deltas-passes-the-memory-bound.md) | Fixed |
| [Individual steps lost energy in chance encounters](bugs/individual-steps-lose-energy-in-chance-encounters.md) | Fixed |
