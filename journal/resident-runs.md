# Runs that stay in memory

## The problem

A box of 96^3 wrote 93 GB for 46 MB of particles, since every step rewrote the tree with two copies. Only runs of up to 16,384 bodies took their steps in memory.

## The options

| | For | Against | |
|---|---|---|---|
| Every worker holds all bodies, and they exchange forces | Uses all hosts | Workers exchange only through commits, so 16 bytes a body reach the disks in each step: a fifth at best | Not built |
| Arrays that are never written to disk | The passes stay as they are | A new promise in the protocol | Not built |
| One worker takes the steps, on its host's threads | No syncs. It is the code of the substeps. | One cache and one host; the tree is built on one thread | **Built** |

## How it works

A phase takes steps until a deadline, and then overwrites one array. The deadline is half of the time since the last failure, from 1 to 20 s.
At first it went by the time since the start, so that a failure every 10 s would have let no save come. The sums of each step go into the phase's results, and every worker follows them.
A tree's cuts depend on the order of its input. The old code sorted the bodies into a stored tree at each save, which changed that order, and so had to save by a count of forces.
Now the array keeps the order of memory, and a stored tree is built only for a snapshot, whose step is therefore saved before its file is begun.

Where the steps run is decided once, in a phase, from the cluster that the run began with. It is kept in the saved state, so no loss or resume changes it. A replay that finds another phase there is that of an older release, and completes its steps as that did.

The default cache of 128 MiB a thread would hold only 100,000 bodies or so, so `nbody` now asks for 1 GiB a worker. Memory that is not used is never touched.

## Measured

The box of 64^3 writes 0.24 GB where it wrote 9.9, with one copy. Its individual steps alone would have saved about three quarters. A worker had 186 MB.
Killed workers and a killed job, seven in two runs of a box of 32^3, changed no byte of four outputs. Nine runs that 0.3.0 had stopped at various times were resumed, and ended close to the unbroken ones.

## What is left

- Nothing was timed on a quiet machine, or on more than three cores. So the rule that keeps a run in the store, if that is twice as quick, rests on a model.
- The tree, its clumps and the copies of the points are made on one thread, about a third of a step in open space.
- A run that fits in all caches together, but not in one, still saves every long step.
- 400 bytes a body are reserved, and about 270 were used.
