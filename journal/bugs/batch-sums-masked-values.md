# A batch of neighbours summed the numbers under a mask

**How it showed.** With a tree in memory, `batch.sum(batch.columns["flux"])` added the -999 of each masked flux.

**Found by** an independent check of `ea.Tree`, before its release.

**Cause.** `np.bincount` drops the mask.

**Fix.** A masked value contributes nothing, as in `phase.sum`.

**Test.** `test_a_batch_does_not_sum_the_numbers_under_a_mask` in tests/python/test_in_process.py.

**Cost.** None. The columns of a tree in a job have no masks: they hold NaN or the column's null, which the caller must leave out.
