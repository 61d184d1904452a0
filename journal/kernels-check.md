# The faster kernels of gravity, the search and the codec

The changes are in [gravity-sources-in-lanes.md](gravity-sources-in-lanes.md), [gravity-reference.md](gravity-reference.md) and [search-and-sort-kernels.md](search-and-sort-kernels.md).

## An independent check

It used `nbody --forces` and `knn`, against its own sums in float64 and against 0.1.0. Narrower vectors ran on the same Xeon, with its feature bits masked.

**One fault.** [The same run gave other bits each time](bugs/weak-points-forces-depend-on-the-cache.md). After the mend, eight catalogues, two of them in a box, gave the same bits
on three workers, also when a worker was killed after the first step. Other numbers of workers or threads change the last bits of a run with steps, as they did in 0.1.0. They did not change `knn`.

**Forces.** None of 414 runs missed its accuracy, and the worst came to 0.76 of it. They had 300 to 300,000 points, of which 500 to 25,000 were compared, and accuracies from 1e-5 to 0.1.
There were lattices, sheets, lines, shells, heaps, copies, close pairs, masses over 20 orders of magnitude and an offset of 1e9; boxes with sides of up to 3 to 1, also at 1e-5;
splines under AVX2; and three kinds after steps. On lattices the error did rise, in 17 of 21 cases: the worst is 0.73 of the accuracy, and was 0.66.

**Neighbours.** In 24 catalogues and three instruction sets, every row equalled that of 0.1.0, and 100 rows of each catalogue equalled NumPy's. They had clumps as tight as 1e-12 at 1,000 from the origin,
lattices with exact and near ties, cusps on a box's faces, far references, and k from 1 to 256.

**The codec.** 30,000 random blocks, of which 16,955 compressed, had the same encoding in both versions and all three instruction sets, and expanded rightly, also in place.

**The sample.** The claim that it is as sure as the old rule holds roughly. This is the share of simulated calls of 16,384 points that pass although they should not:

| The points' errors | Their rms, over the accuracy | Before | Now |
|---|---|---|---|
| All alike | 1.2 | 0.0% | 0.0% |
| Lognormal, with a sigma of 0.7 | 1.0 | 5.4% | 8.6% |
| The same | 1.2 | 0.2% | 0.4% |
| Mostly in 10% of the points | 1.2 | 24% | 21% |
| Mostly in 2% | 2 | 74% | 64% |

So it is a little weaker at the bound, and a little stronger for errors in few points. Neither rule notices those reliably: there the bound rests on the solver's estimate and its checks of single points.

**Not tried:** Python's calls, potentials, several hosts, and AMD's processors.
