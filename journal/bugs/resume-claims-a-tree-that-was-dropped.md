# `tree --resume` claimed a tree that had been dropped

**How it showed.** After `tree` and `drop`, the same `tree` with `--resume` said `saved a tree`, and exited with 0. The store had none.

**Cause.** A `drop` leaves the run resumable, and the resume skipped all of its phases.

**Fix.** `save_tree` ends with an error unless the tree is there.

**Test.** `test_a_resume_does_not_claim_a_tree_that_was_dropped` in `tests/cluster/test_searches.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** The test fails with ac2ff59. After the refusal, `tree` without `--resume` built it again. `import` and `generate` claim no dropped array either. A program that saves a tree, uses it and drops it itself still took in a replacement, and was resumed.
