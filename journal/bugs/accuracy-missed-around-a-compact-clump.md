# `--accuracy` was missed up to 6 times over around a compact clump

**How it showed.** Light bodies around a small, heavy ball had an rms error of up to 6e-3 at the default of 1e-3, with exit code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The tolerance is for each interaction, and assumes that errors average out. A clump reaches a distant group in dozens of
parts, and the error is that of the group's own series, which is the same for all of them. Nothing measured the real error.

**Fix.** A source that is small beside its target and gives over 1% of the pull counts five times in the opening test. And each call now measures its error on a sample,
against ever finer walks in float64. It runs again more finely if that is above 0.8 of the setting, and in the end gives every point such a walk.
Points whose pulls nearly cancel get those walks too, in place of a single one. See [gravity-measured.md](../gravity-measured.md).

**Test.** `LightBodiesAroundACompactClump`, `CallsThatRunAgain`, `ACallThatIsLeftToWalks` and `AWeakPoint` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** The weight adds 1% to the main job's interactions. The measurement costs more: see [gravity-measured.md](../gravity-measured.md#what-it-costs).
Forces differ from earlier versions' within the accuracy.

**Independent check.** Some 30 other catalogues met their accuracy against direct or Ewald's sums: shells, lines, fractals, duplicates, massless bodies, and clumps on 1 and 3 workers.
A zoom of 8,128 points at 1e-5 was right where it had missed by 1.2 times, but took 34 CPU seconds in place of 2. A perfect zoom lattice of 36,800 at 1e-4, and a perfect
sheet of 22,500 in a box, took over a minute both before and after, and so went unchecked.
