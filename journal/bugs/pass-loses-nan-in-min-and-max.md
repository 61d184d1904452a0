# The minimum or maximum of a pass lost a NaN that came after the first save

**How it showed.** One item of a pass gave NaN to `phase.max`. The result was NaN or 0.5, depending on when the pass had saved.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `PassResults` combined the saves with a third copy of the core's rule, and this copy used `std::min` and `std::max`
bare. Its integer sum was signed, too.

**Fix.** All three places now call `reduced` in src/base/reduce.h.

**Test.** `Passes.ANanInAnySaveIsTheMinimumAndTheMaximum`.

**Cost.** None.

**Independent check.** In plain phases, a NaN of either width from each of four ranks in turn won against infinities, in numbers and in arrays. A pass
that saves was not run again.
