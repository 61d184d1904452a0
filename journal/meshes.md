# Meshes, spectra and initial conditions

**The problem.** A simulation could not begin or end inside the product. The example's script for initial conditions took 240 bytes a particle in memory, and had only the first order.
A spectrum took 31 lines of Python on `accumulate`, and 19.1 CPU-s for 16 million points on 384^3 cells, where Dask takes 9.7 with all in memory. The mark was 8.

Unless a table says otherwise, figures are CPU seconds of all processes, or samples of `perf`, on a machine with a load of 50 to 90 on 32 cores. They were taken in turn, and are good to about 10%.
The usual case is that of the mark, with four workers of one thread and 48 MiB, and two copies.

## The library

| Candidate | Verdict |
|---|---|
| FFTW, GSL | GPL |
| pocketfft | The best fit, but Debian 12 has it only inside NumPy, SciPy and Pythran. We copy no code into the tree. |
| SpFFT, VkFFT, clFFT | They need FFTW or a GPU. |
| **KISS FFT** | BSD, in Debian, and one header. It is scalar, and quadratic in a length's largest prime factor. |

Lengths with a factor above 31 go through Bluestein's convolution, which is 15 lines on top of the library. So no size is refused. The threshold was estimated, not measured.

Gravity's mesh had a Stockham transform of its own, on 32 lines at once. One transform for the project meant giving that up. Three steps of 128^3 particles take about 19 s:

| Gravity's transform | Its seconds |
|---|---|
| Our own, AVX-512 | 0.09 |
| KISS FFT on doubles, one complex line at a time | 1.43, half of it in copying the lines |
| **KISS FFT on a vector of four floats** (`lanes.h`) | **0.19** |

I had guessed 1 to 2% for the scalar one, and it was 7%. The library is a template, so a struct of one 16-byte vector can stand for its number. `std::complex` of such a type is unspecified, but
libstdc++ allows it, and `lines_test` compares every path with a direct sum. Wider vectors would need the library compiled for each instruction set, with vectors passing through `std::` helpers, which has broken Clang's build before. Not tried.

## The grid

A pass holds a tile, transforms the axes along which it is whole, and stores it in the order in which the next pass reads it. Tiles of at least four whole planes need two passes, and others three.
Slabs alone would need N^2 of memory for each thread, and give 400 machines only N items. One general exchange between any two tilings serves both, and the way back.

A separable Hartley transform would have done for `power` and the second order, and is real. But `--fixed` and `ea.fft` need complex modes, so the grid is Fourier's, in float64.

## The same bits on any cluster

- **The transform:** each line is transformed by itself, always z, y, x. Two real lines are never packed into one complex line, since their pairing would follow the tiles.
- **The deposit:** I first meant to add doubles in the order of the rows. But a shuffle of two levels does not keep that order. So cells add 64-bit integers, in units of 2^-61 of all weight, whose sum the sending pass finds.
  `accumulate` was not used: its sums depend on timing, and it would carry eight updates for each point.
- **The bins:** each line along x is summed in floats, and the lines in fixed point of five digits. `sum_exactly` has 70, which passes a sync's 4 MiB at a few thousand cells.
- **The modes** are a hash of the seed and the numbers of waves.

## What each change gained

| Change | Before | After |
|---|---|---|
| The first version, in all | | 9.8 to 10.5 |
| Prefetch a point's cells 8 points ahead | 1.63 in the deposit | 0.84 |
| ... 32 ahead | 0.75 | 0.73: nothing. It is 16. |
| Records of 24 bytes, or 32 with a column of weights, in place of 36 | 9.1, 8.9, 8.2 in all | 8.2, 7.8, 7.7 |
| Two lines at once, in a vector of doubles | 1.25 in the transforms | about 0.65 |
| `-fcx-limited-range` | 1.13 in the library | 1.20: nothing, and clang-tidy refuses the flag |

Two fifths of what is left is the workers' event loops, which write and read 0.9 GB with two copies. The default cluster of 16 workers touches about 3 GB of fresh memory, and on the busy
virtual machine clearing those pages took 4 to 5 s. A worker's peak memory was its cache and 27 to 35 MB, with caches of 4, 8 and 48 MiB, as for `pairs`.

## On a quiet machine

`bench/compare/meshes.py` on 32 cores of an AMD EPYC, in turn, three runs each: medians of CPU seconds. The first version is 453bd248, and the last 3bd847e4. Small is 1.6 million points on 180^3 cells, or 120^3
particles. Large is 16 million on 384^3, or 256^3.

| | Small | Large | Large, the first version |
|---|---|---|---|
| `power` | 1.05 | **8.27** (7.86 to 8.70), in 2.1 s | 10.49 (9.36 to 10.86) |
| ... on clustered points | 1.17 | 7.81 | 10.13 |
| ... on the default cluster, of 16 workers | 3.01 | 10.23, in 1.2 s | 13.52 |
| `ea.power`, from memory | 1.08 | 7.97 | 10.25 |
| `mesh` | 0.85 | 4.97 | 6.70 |
| `ea.deposit`, in memory | 0.85 | 5.48 | 7.09 |
| `ea.deposit` and then `ea.fft`, in a job | 2.48 | 14.16 | 16.48 |
| `generate lpt` | 2.09 | 17.59 | 20.43 |
| `ea.generate_lpt` | 2.15 | 17.79 | 20.28 |

**The mark of 8 is missed by 3%,** and by 28% on the default cluster. I had expected a quiet machine to show about 6, since the busy one gave 7.4. It gave more, and I did not find out why.
Dask's 9.7 was measured on the busy machine. The next steps would be one copy for the exchange, or waves in float32, which halve the largest write.

## Definitions

- **Cell i reaches from i/N to (i+1)/N,** so a map's extent is the box. **The lattice starts at the box's corner,** as N-GenIC's does, and not at (i + 1/2)/N as the script's did. Its points then lie on cells' faces
  whenever the cells are a multiple of the side. At a cell's centre the cloud-in-cell share has a kink, and small displacements would not act linearly.
- **`k` is the mean of a bin's modes.** The first bin's is 1.28 times its centre, which matters beside a steep spectrum.
- **Points are weighted by mass,** unlike in `pairs`, since a snapshot may have several masses. If a column might be the mass, the command asks.
- **`--interlace` is off,** since it doubles the mesh: with TSC too, the usual case took 19 s in place of 10.5. Without it, random points have 1.01 of V/N at half the Nyquist frequency, and 1.38 at it.
- **`--fixed` and `--paired` are off,** since the field is then not Gaussian, or not the seed's own.
- **The table is interpolated by a monotone cubic in logarithms.** Straight lines would be about 1% off near the peak, by an estimate for ten points a decade. A heading with another redshift or unit is refused, since nothing later could notice.

A box of 3,000 Mpc/h and 48^3 particles, run from z = 49 with radiation, grew its first bin by 0.994 of linear theory. The loss rose as k^2, to 8% in the sixth bin, as a lattice's discreteness predicts.

## Not built

- **No shuffle for a mesh that fits in each thread.** The integers would allow it with the same bits, but their unit needs a first reading of the input. It would save the points' disk space for a map, and would spread a clump's work.
- **One copy for the exchanges,** as derived arrays. That would halve the writes, but a remake of one tile reads a piece of all of the previous pass.
- **A second order without aliases,** by the rule of 3/2, as monofonIC has. It takes 3.4 times the cells.
- **Maps of open space.** `mesh` needs a periodic box.
