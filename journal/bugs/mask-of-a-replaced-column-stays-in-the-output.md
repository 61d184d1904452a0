# `nbody` dropped an unused column `mass`, and kept its mask

**How it showed.** After a run with `--mass total`, the input's `mass.mask` masked the output's true masses. With `--skip-bad` the next command left those bodies out.

**Cause.** Only the masks of the columns that were read were dropped.

**Fix.** So is the mask of any column that the output replaces.

**Test.** `test_the_mask_of_a_column_that_nbody_replaces_goes_with_it` in tests/cluster/test_science.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Reading it found no fault.
