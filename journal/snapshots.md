# Snapshots in and out

## The problem

`nbody` read one kind of particle and wrote four columns, with row numbers for ids. The header, the particles' own
ids and everything else were lost, so neither yt nor the code that made the snapshot could use the result.

## The other columns don't travel

| Option | Cost |
|---|---|
| Widen the point | Every step rewrites the points, so every step would pay for columns that it never reads. |
| Keep them in a second array, by row | One more write of them, and room in the store for the whole run. |
| **Read them from the input when an output is written** | Nothing until then. The input must stay, which `--resume` needed anyway. |

These were weighed, not built. An output is in the input's order, so the thread that writes a range of rows reads the
same range of the input. It checks the input's stamp after each range, before the commit. One case needs a copy after all:
an output that replaces the stored array from which it reads.

With 16 million particles in 8 files and two kinds, `nbody --steps 0` to a snapshot took 5.4 and 4.4 s. The same
positions from `.npy` to a plain table took 5.6 and 4.0 s (alternating, 4 workers of 2 threads, on a busy host).

## Copy the header, or make one up?

A header of our own would have been less code. But SWIFT and GADGET differ in h and in the root of a, so we would have
had to convert the numbers, and the run's parameters would be lost. We copy the input's groups and change what a run
changes. A header is made up only if there is no file to copy from, as after an `import`.

The writer then reads its own header back, and records in our attribute only what came out otherwise, such as a `--G`.
Recording everything there would be simpler, but a user who corrected `BoxSize` with h5py would be overruled by a
copy that they don't know of.

Debian's yt 4.1 insists on `RuntimePars`, `Policy` and other groups in a SWIFT file. The writer adds those that are missing.

## Gas

Treating gas as collisionless without being asked gives a plausible and wrong galaxy. Refusing every snapshot that has gas
would stop a search for haloes, which wants the dark matter. So gas is left out, every command says so, and `FILE:all`
takes it. A comoving run whose masses don't add up to the header's density warns as well.

## Initial conditions without units

GADGET-2 and most makers of initial conditions write no units, and we used to ask for `--G`. But a cosmological box
states its density twice, as `Omega0` and as masses in a volume. The two customary systems, kpc/h and Mpc/h, differ in that by
a factor of a billion, so a match within a quarter is no guess. It can't see the unit of velocity, which we take to be km/s.

## What we got wrong

- **Large chunks.** SWIFT compresses a million rows at a time. The library's cache had room for one such chunk, and a
  worker's two threads took it from each other at every read of 4,096 rows. `knn` on 16 million rows took 75 s and 244
  core-seconds, against 3.8 s uncompressed. A larger cache would not do for a virtual dataset, since each of its
  sources gets one. Each thread now keeps a window of decoded rows: 4.4 s and 21 core-seconds, and 346 MiB for a worker
  instead of 275. These are single runs.
- **Two halves of the cache.** The solvers kept their half while the output took its own. With two threads and 64 MiB the
  run failed at its very end. No test was large enough to show it; one is now.

No file from a real run of these codes was at hand. The tests' files follow SWIFT's documentation, the codes' names of
parameters, and what yt reads.
