# Kicks that are too small for float32

## The problem

A dense centre forces short steps on all bodies. A fast, distant body then gets kicks of less than half the last bit of its
float32 velocity, and each is rounded away: in 1,000 steps its velocity changed by 0 instead of -4.995e-5. The drift has the
same flaw, since a cloud with a large bulk velocity moves by rounded velocities. So has a chain of short runs, each from the
float32 output of the last. The main job's point is frozen at 64 bytes, with a float32 velocity.

## The options

Only the last was built. The bytes of the others are computed, not measured.

| Option | Verdict |
|---|---|
| Round at random, seeded by id and step | No bytes, and no bias. But 1,000 kicks of 0.4 of the last bit have an error of 4%. |
| A column beside the points, switched on by the size of the kicks | A third array in the load, the sort, the migrants, both kinds of step, the settled set and the description; or else a second type of point. The switch needs a threshold, and must act before the first kick is known. |
| The 16 bytes for results, which `nbody` leaves at 0, always filled | They travel with the point on every path, and an older store's zeros are right. But the 90 bits don't compress: 11 bytes more than about 39, in every run. |
| **The same bytes, with only the bits that the kick needs** | Chosen. |

A remainder is the difference between the bits of the float64 and those of its nearest float32, so a point keeps a float64
exactly. Three float32 remainders would have kept only 48 bits, and their exponents would not compress. Four of the 16 bytes stay free.

A force is a float32, so a kick is known only to 2^-24 of itself. The new velocity is rounded to that, and the codec leaves out the low bits
that are 0 in a whole block. There is no threshold: a kick of a hundredth of the velocity costs 7 bits an axis, and none costs more than 30.

The output is float64 whatever the input was. Following the input's type would have spared users a change, but a loop
of one-step runs from a float32 table would still have lost every kick.

## What it costs

Two million bodies, six steps and an output, on four machines of one thread and 32 MiB. Old (cf3b00f3) and new ran alternately on a
host with a load of 50 on 32 cores, so the wall times say little. The peak is that of all disks, over 64 bytes a body.

| | Wall, s | CPU, s | Bytes written for each body | Peak |
|---|---|---|---|---|
| A Plummer sphere, `--dt 0.01`: old | 33.5, 37.0, 26.1 | 37.7, 40.0, 35.5 | 744 to 749 | 2.78 to 2.82 |
| new | 33.8, 33.8, 21.2 | 39.7, 37.9, 35.8 | 793 to 798 | 2.85 to 2.90 |
| The worst case, with random masses and velocities and all 90 bits: old | 14.0, 18.0, 13.6, 16.6 | 33.1, 33.7, 30.6, 30.9 | 779 to 781 | 2.91 to 2.95 |
| new | 36.8, 20.9, 18.1, 12.9 | 38.7, 36.3, 33.6, 33.8 | 984 to 987 | 3.37 to 3.41 |
| The sphere, one step and `--forces`: old | 4.9 | 10.4 | 346 | 2.95 |
| new | 3.9 | 10.4 | 363 | 3.27 |

In the worst case, the disks' budget cuts the steps into more phases (31 to 40 syncs against 12 to 17, with those that came by the clock).
Its peak is during the output, when the tree and the rows on their way to the file both hold the remainders. Without an output it is 3.13.
So the documented bound now counts 12 bytes of results for `nbody`, which makes it 3.56, and 32 more for `--forces`.

A `Simulation` of one's own has remainders only with `Physics::has_remainders`, since [the bytes may hold its results](bugs/simulation-overwrites-its-points-results.md). Otherwise its rounding is [dithered](bugs/own-simulation-loses-tiny-kicks.md).
The main job has no remainders. It pays one predictable branch for each point and step.

## Runs that version 0.1 stopped

A resumed run replays phases, so two things had to stay as they were for it. The room that a first step leaves for new remainders is saved with the
measurement of the disks, where an older run has none. And the loop's state has a mark, without which the next iteration collects float32, since it
may have begun an output. An array is finished so, and a file is written anew. A run of cf3b00f3 that was stopped in its first step, and one that was stopped within a snapshot, both resumed to the
right values. The first step that such a run takes with remainders has no room set aside for them.
