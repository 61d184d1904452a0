# Masks of Dask were lost in lists and indices

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** `x[:] = [a, b]` saved the numbers under the masks.

**Cause.** Only a whole value was computed before its mask was sought.

**Fix.** `with_masks`, which every path uses, computes it.

**Test.** `test_masks_of_dask_count_in_lists_and_indices` in tests/python/test_assigned_containers.py.

**Cost.** Indices of Dask are computed once more.
