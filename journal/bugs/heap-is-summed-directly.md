# Gravity on a heap that is a few steps of float64 wide took quadratic time

**How it showed.** After [an earlier fix](accuracy-missed-for-a-heap-far-from-the-origin.md), 40,000 bodies within 1e-13, at 100 from the origin, took over 40 s in place of 0.05. In microseconds for a body, at the default accuracy:

| Bodies | Softened, before | After | Unsoftened, before | After |
|---|---|---|---|---|
| 40,000 | 870 | 0.6 | 2,700 | 420 |
| 2 to 4 million | 31,000 | 0.5 | 43,000 | 630 |

**Cause.** A cell's centre is rounded to float64. Walks opened every cell for which that would show, which in such a heap is every cell.

**Fix.** A node whose radius is below 2^-29 of its coordinates stores the rest of its centre, to 2^-14 of a step, and has its moments about the true centre. Walks use that.
It lies in spare bits of the node's count of points, so nodes keep their size, and the tree of a run that an earlier version stopped is still read. Other trees give the same bits as before.

Sharing one walk among coincident bodies was tried first. It left 20 s of the 40.

**Test.** `ASoftenedHeapIsNotSummedDirectly`, which counts reads, and `Heaps`, in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Without softening each body of a heap still takes a walk, but its time no longer grows with the heap. At an accuracy of 1e-5 a softened body took up to 100 microseconds.

**Found by** an independent check of that fix.

**Independent check.** `nbody --forces` met its accuracy against direct sums in NumPy for 24 random sets of heaps, and against Ewald's sums for two heaps in a box, one of them across a face. The worst rms was 0.77 of what was asked.
A run with a heap kept its bits through killed workers, and one that the version before had stopped was resumed. Catalogues without heaps, and a small main job, have the bits of that version.

**A second check.** `nbody` ran on 2,200 other random catalogues, with heaps from half a step wide, lone bodies at all distances, massless bodies, and heaps on powers of two and across the faces of a box.
Against separate sums in long double none missed the accuracy. Two were refused for their range of distances, as before. Stopped and finished runs of the version before were resumed, one of them on a heap, and met the accuracy.
Those of ac2ff59 are refused, since they record no command. The main job's digests are unchanged.
