# A force error in a few of the points passed the solver's sample

**How it showed.** With AVX2, 16,400 to 18,400 bodies on lines, of which about every 25th was heavy, missed the default `--accuracy` by up to 2.1 times. The solver's sample passed them.

**Found by** a search for a real case of this known weakness. 4,386 hard catalogues that were diluted with easy points had none: the worst came to 0.84 of its accuracy. Of 572 sets of lines, 10 or more missed.

**Cause.** Within leaves the solver used the processor's estimate of a square root, which has 12 bits, or 14 with AVX-512. Midway between two heavy bodies that is much of what is left of their pulls, and a sample lacks those few places.
[An earlier fix](accuracy-missed-on-a-line-of-uneven-masses.md) refined the roots only for up to 16,384 points, and took it that a larger set absorbs the error.

**Fix.** Roots are always taken to the last bit, and sums make up for their rounding. The five rules that chose between the two kinds of arithmetic are gone. Such lines now have 0.01 of the allowed error.
Refining only the roots was no cheaper. Refining only for uneven masses would miss equal masses that lie in heaps.

**Test.** `Accuracy.LongLinesOfUnevenMasses` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** For a million clustered points at the default accuracy, gravity takes more CPU time: 14%, 21% and 26% with AVX2, and 6%, 11% and 6% with AVX-512, in alternating runs on a shared machine. The benchmarks of docs/ are from before that.

**What remains.** No sample can notice every error that lies in few points ([gravity-sample.md](../gravity-sample.md)), and to check them all costs some twenty times the solver. No catalogue is known on which that still matters.
