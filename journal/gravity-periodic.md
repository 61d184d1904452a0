# Gravity in a periodic box

Periodic forces must be within 1e-3 of Ewald's sums, both in a clustered box and in initial conditions, and on the
main job's points they should run at 0.7 of the open rate or better. No one method did both well, so there are two.

Times are CPU microseconds a point, in memory, with AVX-512 on a Xeon that had more runnable threads than cores. They scatter
by 20%. Errors are against `exact_forces`, on 500 or 600 points. Lengths are in mean spacings d, and forces in m / d^2.

## The options

| Method | Clustered | Nearly uniform | |
|---|---|---|---|
| An Ewald correction for each interaction | | | Not built. It adds a table look-up to loops of a few dozen operations, and leaves the cancellation as it is. |
| Near images in the walk, the far ones as an expansion at the root (1766ec5) | 0.56 | 9 to 107 | kept for clustered boxes |
| The same, with the background subtracted from the multipoles | | | Not built: see below. |
| A mesh, and direct pairs within its reach (fecd7bf) | 2.3 | 1.0 to 1.3 | kept for even boxes |

The mesh's 2.3 is for 300,000 of the main job's points, of which it could serve 62%. Multipoles took 0.8 there.

## Multipoles

The walk takes 27 images of the root in place of one. The rest is smooth inside the box, and became a polynomial in
Chebyshev's basis, of degree 9, or 13 where the forces are weak. The kernel is written as a sum of Gaussians, each of which
separates by axis. That serves any shape of box and Plummer's softening alike, and takes about 2 ms to set up for a clustered box.

In a nearly uniform box the pulls of all scales cancel, so the estimate of the acceleration is far too high. The call is then
repeated with the accelerations that it found. That is right, but slow, since the error of our expansions falls only as the
fourth power of the angle:

| Lattice, rms displacement | rms force | multipoles | error / rms force | mesh | error / rms force |
|---|---|---|---|---|---|
| 64^3, waves, 2 d | 80 | 3.1 | 1.9e-4 | 1.6 | 1.2e-5 |
| 64^3, waves, 0.3 d | 3.4 | 9.4 | 5.5e-4 | 1.1 | 1.5e-5 |
| 128^3, waves, 0.05 d | 0.59 | 30 | 6.4e-4 | 1.0 | 1.8e-5 |
| 64^3, waves, 0.03 d | 0.34 | 21 | 8.0e-4 | 1.3 | 3.0e-5 |
| 64^3, white noise, 0.02 d | 0.12 | 45 | 4.3e-4 | 1.2 | 1.2e-4 |
| 64^3, none | 0 | 107 | 2.9e-5, absolute | 1.0 | 2.7e-6, absolute |

Making the mesh adds 0.12 to its column. Plain float32 sums left the multipoles an error of 1.5e-4 whatever the tolerance.
Kahan's sums over short stretches brought that to 2e-5.

Subtracting the background helps large cells. But the time goes to bunches of 16 points, and a bunch is no more like a uniform
box than it is like a point. It would also need the field of a prism for every pair of bunches. We judged that on paper.

## The mesh

The smooth part of the force is that of a Kaiser-Bessel blob, so the rest is a polynomial that ends at the reach. With
B-splines of order 8 and a cell for each point, these are the absolute errors, each at its best sharpness:

| Reach, in cells | 32^3, white noise of 0.02 d | 30,000 random points |
|---|---|---|
| 4 | 3.7e-5 | 9.1e-4 |
| **4.5** | **1.5e-5** | **3.7e-4** |
| 5 | 5.9e-6 | 1.7e-4 |
| 5.5 | 3.1e-6 | 8.0e-5 |

The Green's function is even along each axis, so Hartley transforms do for Fourier's. They are real, and every pass is
then the same: read a row of bricks, transform it, write it. The transform is our own 60 lines. FFTW's licence does not suit
ours, and with a line in each lane the plainest algorithm does not show in the profile. The masses are gathered by
whoever writes a cube of cells, and not added with `accumulate`, so no sum depends on the workers or on a failure.

**A lattice beats with the mesh.** With cells of 0.75 d a perfect lattice felt 5.7e-5, against 2e-6 with cells of d: its own wave
number is aliased to one that the split lets through. A longer reach hardly helped (1.9e-5 at 5.5 cells). So cells of
0.68 to 0.88 d are avoided, and 13 sizes of lattice from 19^3 to 100^3 then felt less than 1e-5.

A lattice of 256^3 with waves of 0.02 d, on four workers with 128 MiB each, was within 2.6e-4 of linear theory. The whole command
took 47 CPU seconds, and a worker's memory was 33 MiB beyond its cache.

## Which of the two

Snapshots of two LCDM boxes of 64^3. The density is the median for groups of 16 points, over the mean.

| Box, Mpc/h | z | density | with the mesh | multipoles only |
|---|---|---|---|---|
| 100 | 7.6 | 1 | 1.4 | 8.1 |
| 100 | 3.4 | 1 | 1.4 | 5.5 |
| 100 | 1.2 | 1 | 1.5 | 1.7 |
| 20 | 7.4 | 1 | 1.6 | 4.2 |
| 20 | 1.0 | 3 | 2.2 | 1.4 |
| 20 | 0 | 15 | 2.7 | 1.2 |

So there is no mesh once 40% of the points are at six times the mean. Our first threshold of 100 was a guess, and the main job's
points crossed it by chance in one step of four, which cost the run a third more CPU time.

## The rate on the main job's points

15 million of them, in `nbody --steps 3` on four workers with 128 MiB each. CPU seconds of the whole command, in alternating runs:

| | open | periodic | rate |
|---|---|---|---|
| at first (0f0fd9f) | 58.7, 65.7 | 84.1, 89.8 | 0.70, 0.73 |
| far images uniform across a small bunch; fewer points redone (26b2a2e) | 63.0, 62.3 | 80.9, 81.9 | 0.78, 0.76 |

In memory the solver alone takes 0.56 against 0.46, a rate of 0.82. What remains is twice as many interactions for patches
and regions, and a lower tolerance. The job's own 60 million points were not run.

## Hostile boxes

Random mixtures of uniform points, lattices, clumps, planes, lines, copies and tracers, with either kernel and up to four kinds,
found two faults:

- **A clump on a corner** is cut into eight cells. Each passed the test of its error, but their errors point the same way, and the
  rms was 3.4 times the setting. We first blamed the polynomial, whose degree made no difference. A compact cell now counts for more
  with each face that it lies on.
- **AVX2's estimate of a square root** showed where near pulls cancel, at 2.7 times the setting. Such bunches now refine it.

Of 442 mixtures, four still miss the setting, by factors of 1.08 to 1.39. Two are in open space.

## What is left

The fine region of a zoom is a lattice that is too dense for the mesh, so it costs what the table's multipoles do. A second,
finer mesh would mend that. Those multipoles also open more cells than the solver's 3 MiB, and take the rest from the heap.

## Small boxes on several workers

A profile of GADGET-4's 32^3 run to z = 0, on four workers, had half of its samples in the mesh's probes. Each worker made
its own small mesh, and measured it on the whole sample. These are single runs to z = 3, of 216 steps, on a crowded Xeon:

| | CPU s |
|---|---|
| cf3b00f3 | 295 |
| With the changes of [gravity-reference.md](gravity-reference.md#a-step-on-a-mesh) | 110 |
| The workers share the probes, at three more syncs a step | 75 |
| And a probe takes only the leaves that it reaches | 69 |

The last three wrote the same bytes. We had feared the syncs, but the wall time fell with them, from 61 to 44 s. Each worker still
spreads all masses over its mesh (8%) and sums the far images (11%). Sharing those would send megabytes through the syncs.
