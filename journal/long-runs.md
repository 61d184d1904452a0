# Runs of many steps

## The problem

Every worker kept the results of all of a run's phases, so that a replacement could replay the program from its first line.
A step of gravity saves about 200 KB at the design's size, by a reviewer's estimate. So a run would have passed its memory bound
within a few hundred steps, and ended at the cap of 1 GiB after some 5,000. It could not have been continued either, because a
tree's planes and layout existed only in that log, and `nbody` wrote no snapshots. And a step of two bodies took 70 ms.

## Truncating the log

The program's place is its call stack, so the log can be cut only where the program can say all that it carries.

| Option | Why not, or why |
|---|---|
| A `checkpoint(state)` call anywhere, read back at the program's start | Every caller up the stack would need a way to jump there. `nbody` could not be called from the middle of a Python script. |
| End the run and begin another every so many steps | The launcher would have to know the program, and the caches would be lost. |
| **`Job::loop`**: a state is saved after each step, and replaces that loop's earlier phases | The phases before the loop replay as they did, so it works inside a library call. Loops can follow each other and nest. |

These were weighed, and only the last was built. The saved entry takes the place of a whole range of ordinals, and holds the
catalogue as it then was. The state is rank 0's, and all workers go on from the saved bytes, so a live worker and one that
replays have the same.

The hard case is a worker that was paused in step 5 and wakes at step 50. It is deep in a call, and the phases that would let it
finish that call are gone. It could exit and be restarted, but that would use up `--max-restarts`, and a pause should cost no more than before.
So its next phase throws `Overtaken`, which is no `std::exception`, and the loop catches it. Python turns it into another exception
on the way, so the loop goes by what the replay found, and not by the exception's type.

The simulator's jobs now mark their phases as loops, and its oracle checks what a replay would get at every ordinal after every
recovery. It catches two planted bugs within five seeds. The unwinding is tested on real processes in C++ and Python
(`test_loops.py`), and [later in the simulator too](simulating-the-replay.md). Leaving out the jump of the catalogue fails that test.

## What `nbody` saves

The state is the integrator's few numbers and a description of the tree (`stored/description.h`). The migration is left out,
because it would tie the description to the insides of the exchange. So the step after each saving takes two passes, and the state is
saved every 16 steps. In the tutorial those extra passes take 3 s of 220.

The first plan for a snapshot was to give the closing kick, settle the points, write them and sort them again. It is simpler to
leave the tree alone: one sweep computes the forces, and gives the closing kick only to the copies that it writes. The last output is
written in the same way, which has two good effects. `--forces` costs nothing more. And nothing follows the loop, so a finished
run is resumed like an unfinished one. The options that may change on resuming are part of the saved state, and a new set is
adopted only between iterations: otherwise a half-saved iteration would be replayed under other options than it was saved with.

## Nothing grows

`scripts/long-run` at b01d63a: 17,000 bodies in passes over the store, on three workers with two copies. Sizes are in KiB.

| Step | Worker's memory | Launcher's | Blocks | Manifests | Ledger | Status |
|---|---|---|---|---|---|---|
| 500 | 37,024 | 19,432 | 2,768 | 1,752 | 528 | 136 |
| 5,000 | 38,516 | 20,816 | 3,268 | 1,752 | 528 | 200 |
| 10,000 | 38,296 | 20,604 | 3,472 | 1,752 | 532 | 196 |
| 19,500 | 38,444 | 20,604 | 2,904 | 1,752 | 532 | 180 |

The report had 144 KiB after 20,000 steps. One thing does run out: arrays' ids are never reused, and a store has 2^30 of them,
which is some 150 million steps.

Three runs with chosen steps and snapshots met 33 random faults between them: workers killed, workers paused beyond the failure timeout, and
everything killed and resumed. All 69 files had the bytes of an undisturbed run, and none was ever seen torn.

## Small steps

A step was 11 syncs, five of which only created an array. Three changes:

- Up to 16,384 bodies are one bucket, so one thread did all the work anyway. It now takes about a second's worth of steps in memory,
  in one phase, with the same `Leapfrog` and solver.
- `Job::create_with_next_phase` lets an array's creation ride on the next sync. All of `trees/` uses it.
- Below 2 MiB of points for each worker, a pass does not measure the disks, and has one phase. Buckets get as small as 2,048 points
  if threads would otherwise be idle.

Milliseconds for each step of a Plummer sphere, start and end included, on 16 cores with two copies. The host was busy, and these
are two alternating runs of the code before any of this and of b13b48c, which has other changes too.

| Bodies | 2 | 1,000 | 10,000 | 30,000 | 200,000 |
|---|---|---|---|---|---|
| Before | 68, 72 | 61, 72 | 85, 48 | 62, 64 | 127, 140 |
| After | 0.42, 0.42 | 1.1, 1.2 | 10, 9 | 42, 39 | 85, 69 |

Between 16,000 and a million bodies a step still takes tens of milliseconds, whatever the cores could do. The main job at half its
size had the same digest before and after both changes, and the same CPU time within the noise (154 and 157 s against 152 and 153;
then 145 and 140 against 158 and 142). Its wall time could not be told on that host.
