# Workers passed their cache by 72 to 80 MiB in a job of 1,000

That was in the steps of `nbody`, before the solver's cells were bounded ([small-workers.md](../small-workers.md)). We ran one step again on one machine,
with a million or more clustered points for each worker, one thread and a cache of 128 MB each, and took every worker's peak from the kernel.

| Workers | Points | Beyond the cache, MiB: least, median, most |
|---|---|---|
| 10 | 16 million | 18, 20, 24 |
| 100 | 100 million | 18, 22, 25 |

The bound is 48 MiB. Ten times the workers added 1 MiB, so nothing here points to a bug. **1,000 workers of that size don't fit on one machine,
and have not been run again.** Their tree was also far larger than these.
