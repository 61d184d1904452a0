# What `knn` and `nbody` take of a host

## The problem

With no options they started 4 workers of up to 1 GiB, whatever the host. On 32 cores that was the shape in which
a worker's one loop held everything up: 80 s for a search that 16 workers did in 41. The caches were sized for 4
workers even if `--workers 32` was given. A cgroup's limits were not read, so under Slurm or in a container a job could be
throttled or killed by its own defaults.

## The shapes

`knn -k 8` of 60 million points from file to file, at eecf693, in three rounds on a quiet host of 32 cores:

| Workers x threads, cache of each | Copies | Seconds |
|---|---|---|
| 16 x 2, 256 MiB | 2 | 24.9, 32.1, 31.1 |
| 16 x 1, 128 MiB | 2 | 25.9, 26.9, 28.3 |
| 4 x 8, 1 GiB | 2 | 29.8, 29.0, 34.1 |
| 16 x 2, 256 MiB | 1 | 12.8, 12.6, 17.2 |

The number of workers matters less than the rounds differ. The number of copies halves the time, since the disk is the limit.

## What we chose

- A worker for every two cores, and 128 MiB of cache for each thread, within a quarter of the memory. Both count only what
  the affinity and the cgroups allow. Memory is the limit and not what is free, so that `--resume` gets the same caches.
- **One copy, if the store is temporary and the user has not shaped the cluster.** The second copy would lie on the same
  disk, in a folder that is removed at the end, and everything in it can be computed again from the input. A killed worker
  comes back to its own disk. What is given up is going on after a damaged block, or without a worker that can't be
  restarted: the job then ends with an error. A store with a `--dir` keeps two copies, as does any job with `--machines`
  or `--workers`. The command says which it has.

Other shapes with one copy, larger caches, and `nbody` were not timed on a quiet host. For 400,000 points, starting 16
workers took 0.3 s more than starting 4, on a busy host; the number of workers does not yet depend on the input.
