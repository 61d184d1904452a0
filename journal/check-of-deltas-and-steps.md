# An independent check of deltas, accumulating and individual steps

Real processes ran on a loaded host, and what they read was compared with NumPy.

| Found | |
|---|---|
| [Deltas filled a quota that had been enough](bugs/deltas-fill-a-quota-that-was-enough.md) | Fixed |
| [The record of many deltas passed the bound on memory](bugs/record-of-many-deltas-passes-the-memory-bound.md) | Fixed |
| [Individual steps lost energy in chance encounters](bugs/individual-steps-lose-energy-in-chance-encounters.md) | Fixed |
| [A corrupt block with deltas is not healed on a full disk](../tests/known_bugs/corrupt-block-with-deltas-is-not-healed-on-a-full-disk) | Open. Writing over the old slot would still need room for a record. |
| After one power loss during a sync, `ea.open` and `checkpoint` gave epoch 97, and `export` then 98 | Both had the right bytes. A reader judges by the disks, and a job by the ledger. docs/reading.md now says so. |

No confirmed write was lost, and no read gave wrong bytes.

## Deltas and pages

A program kept four arrays, with rows of 1, 8, 24 and 257 bytes. Each epoch scattered into them, wrote ranges, discarded or resized, in half of the runs from three threads.
It read the last commit, its own writes and rows that others were writing. After each fault, `ea.open` and `verify` looked at the store, and now and then a checkpoint and `export`.

| What | How much |
|---|---|
| Killed workers and jobs; wiped disks; up to 300 corrupt places on one disk, in running and in stopped jobs; kills during healing | Over 30 runs of four faults, on 2 to 6 workers, with blocks of 4 KiB to 1 MiB. Some began on a store of cf3b00f3. |
| Power losses, by shutting ext4 down without a flush, some during healing | Over 60 |
| Of all those, with a quota that forces merges | Over 10 runs |
| A drain, and then a host lost for good | 2 runs on four pretend hosts |
| Sparse writes into a store of format 4, which both older versions then refused | 1 run |

The first runs with blocks of 1 MiB showed differences, because the check's own two models discarded different rows. They passed once that was mended.
Runs with blocks of 4 KiB ran out of the tightest quota, which cf3b00f3 did not fit either.

## Accumulating

Thirty arrays covered each of the ten types with `sum`, `min` and `max`. They had 1 to 8,191 elements a row and up to 12 MB, with caches of 2 MiB, and uniform or skewed rows. All were exact. This ran without faults.

## Individual steps

| Input of 3,000 bodies | Individual: forces a body, error of the energy | Global |
|---|---|---|
| A black hole, and two thirds massless | 54, 4.3e-5 | 85, 5.6e-5 |
| A binary among massless tracers | 95, 1.1e-6 | 746, 2.3e-6 |
| A twentieth of the mass flies through at a speed of 20 | 18, 3.2e-4 | 25, 5.2e-5 |

Both kinds of step miss the closest passes of that flyby, by all of their kick. The manual now says so.
A run that was resumed twice with other `--snapshot-at` had the bits of an unbroken one. Substeps in passes, of a clump across the corner of an expanding box, changed the velocities as global steps do, to 2e-4 of that change.
