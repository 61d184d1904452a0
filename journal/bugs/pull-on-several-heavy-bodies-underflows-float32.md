# The pull on two heavy bodies was still lost in float32, and right catalogues were refused

**How it showed.** Two bodies of mass 1e10 coincided, or lay deep within the softening, among light ones within 1e22. `--accuracy` was missed by 2 to 3 times, with exit code 0.
And three catalogues that had met it before [the earlier fix](pull-on-a-heavy-body-underflows-float32.md) were refused: one with a distant outlier, one in a box, and one whose weakest pull still had three digits.

**Cause.** That fix guessed the pull on one body, from the mass beside it and the radius of the whole set.

**Fix.** A body whose force comes out below 1.4e-45 / accuracy gets a walk in float64. It is refused if something pulls it, but by less than that in all. A box needs no such check, since its errors have a floor.
No force changes.

**Test.** `SoIsAPullOnSeveralHeavyBodiesThatHardlyPullEachOther` and `ADistantBodyDoesNotGetTheHeaviestRefused` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** A walk for each body that feels no force in open space. With 100,000 coincident bodies among as many massless ones, the forces took 6 to 8 s in place of 5, on a busy machine.

**Found by** an independent check of that fix.

**Independent check.** `nbody` was compared with direct sums on 360 catalogues near this limit: lone, heaped and softened heavy bodies, massless ones, outliers and other values of G, at accuracies from 1e-2 to 1e-5.
No refusal was of pulls above the limit. Four runs missed the accuracy with exit code 0, all where [the pulls on the heavy body nearly cancel](cancelling-pulls-underflow-float32.md). Boxes and the spline were not tried.
