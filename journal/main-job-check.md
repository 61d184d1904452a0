# An independent check of derived arrays and the faster main job

The check wrote none of that code. It ran real processes on one host at a load of 60 to 110 on 32 cores, with stores in /dev/shm unless noted.
Its list of promises is D1 to D6 in tests/promises.md.

## What it found

All four are in derived arrays, and are mended. The random faults found none of them. The first came from stopping a program after each of its calls in turn, and the others from reading the code.

| Fault | Harm |
|---|---|
| [A corrupt second copy](bugs/corrupt-second-copy-of-a-derived-extent-aborts-for-ever.md) | The job aborted for ever |
| [A loop's `save` after a loss](bugs/loop-state-reads-lost-derived-records-as-zeros.md) | Zeros, with no error |
| [A checkpoint after a loss or corruption](bugs/corrupt-derived-block-prevents-a-checkpoint.md) | No checkpoint |
| [A search after a caught error](bugs/search-cannot-be-called-again-after-an-error.md) | `UsageError` |

## Derived arrays

Two clients recorded every read, beside the value that a formula gives for it. The Python one derives inside and outside a loop, derives anew, and in some runs has a recipe
that gives other bytes in every process; all workers must then see one making. The C++ one makes two arrays in uneven parts, and consumes them in a long loop that discards and overlaps its saves.

| What | Runs | Result |
|---|---|---|
| The clients on 4 to 6 workers, with up to five faults each: a kill, a second one during the remake, a pause, corruption of a live or stopped disk, a wipe, SIGUSR1 just after a loss. `ls`, `verify`, `verify --repair` and `export` ran between the jobs. | 124 | No wrong read |
| The clients on four pretend hosts: crashes, lost disks, cuts, pauses, and a crash of all with one disk lost | 16 | No wrong read. With the row above, 9,167 recorded reads and 275 remakes |
| A death, a wipe or corruption after each of 14 calls of a program, on three machines; a death or a wipe on two | about 85 | The first fault above |
| 19 ways to change a source or a derived array | 1 | All refused |
| A recipe that throws in a remake; a disk whose reads all fail; a truncated `blocks`; a lost ledger and disk; `--resume-changed`; `--from`; `drop`; `drop --lost` | 1 or 2 each | The right answer or a clear error |
| `export` and `epocharray.open` on a lost extent, in a store or a checkpoint | 3 | An error, never zeros |
| The last release on a store that this one has made or committed to: `ls`, `verify`, `--repair`, `export`, a job, a resume | 3 stores | Refused. On the store that was compared, no byte changed |

## The science commands and the main job

| What | Runs | Result |
|---|---|---|
| `knn`, `fof`, `nbody` (open, and a box of 40,000 during its mesh's probes) and `bench job`, on 300,000 to 600,000 points and caches of 1 to 32 MiB, with one fault at a random instant. The shapes included uneven machines, two levels, two derived trees, repeated points and TLS. | 173, of which 59 remade a tree | A clean run's bytes or digests; for `fof`, its counts. With another `EPOCHARRAY_VECTOR_BITS` after the loss, every remake matched, and `nbody` stayed within its accuracy |
| `knn` and `nbody` of the last release, killed at a random instant and resumed by this one, some with a disk wiped. That included each phase of steps that have two. | 38 | `knn`: the same bytes. `nbody`: the kicks differ by at most 8e-4 rms, at an accuracy of 0.01 |
| The same for `bench job` | 6 | Its own checks passed, with the same neighbours |
| `main_job_storm.py --seed 71`, on a real disk: 54 faults | 1 | The same digests |
| `knn` on 15 sets of 200,000 points at each vector width: outliers to 1e30, lattices, repeats, lines, subnormal and signed zero coordinates | 45 | Equal to brute force on 160 rows, and the same bytes at all widths |
| Forces on 120,000 points against direct sums: cancelling points between mirrored clumps, in a shell and in a lattice; softening near 1/50 of the distance | 30 | At most 0.67 of the accuracy, rms. The worst cancelling point had 4.4 times the accuracy |
| The kicks of fast, scattered bodies of four kinds, against direct sums | 6 | At most 0.27 of the accuracy, rms |
| CSV of random bits in every type, quoted text, nulls and 5,000 columns | 4 | The last release's bytes |
| Peaks at 6 million points on four workers | 13 | Disk: at most 2.91 times the points (`bench job --unkind`). Memory: at most 42 MiB beyond the cache; a remake added 4 |

## After the last fix

The clients ran 40 more times, with no wrong read. One run asked for `--resume`, since its fault killed rank 0 at the job's very end, which tests/promises.md lists as a limit.
`bench job --steps 0` on 2 million points, whose tree is derived, gave a clean run's digests after each of 12 faults. Seven of those runs remade a part of it.

## Left open

- `Recipe::must_match` is not enforced during the first making, since a half-made extent can't match. The first tree's saved nodes depend on the order of its points.
  That order is the same at every vector width today. But a release that changes the bucket sort would mix two orders silently, if it resumed a run that had stopped in its sort and lost a disk. It must refuse such runs.
- `export` of a derived array says that the store has no such array, although `ls` lists it.
- Not run: the sanitizers, a power loss with derived arrays, a remake on another processor, and a step of the main job from a derived tree. Its points compress too little for that.
  Nothing showed whether the hard inputs reached `min_leaf_points > 1`.
