# A derived array got other values after a loss

**Found by** an independent check of the defaults at 0.2.0.

**How it showed.** A recipe added noise from a generator that was seeded once. One worker was paused between two phases that each added the array up.
The two saved sums differed, and the job exited with 0.

**Cause.** A remake with other bytes was an error only with `Recipe::must_match`, which was off, and which Python could not set. Otherwise
the whole array was remade, beside results from its old values.

**Fix.** Every finished array must match, and the option is gone. `judge_remake` throws `DataUnavailable` before the remake commits.
An array whose `derive` has not returned is still remade as a whole, since a half-made extent can't match.

**An option that was dropped.** Just turning `must_match` on. It threw only after a commit that had given up every extent and checksum of the array. So one resume
with another library or processor would have ended the run for good. It also looked only at a recipe's first array.

**Test.** `test_a_remake_with_other_bytes_is_refused_and_changes_nothing` in tests/python/test_derived_arrays.py.

**A replaced test.** With an offset, `Driven.ADerivedArrayLosesAnOwner` expected the new values. `test_a_remake_with_other_bytes_ends_the_job` now expects the refusal
from the same program and fault.

**Cost.** A recipe that is not pure, leaves padding undefined, or rounds differently on another host, stops its job at a loss. No format or message changes.
