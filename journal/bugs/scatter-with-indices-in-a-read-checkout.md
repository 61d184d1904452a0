# A scatter whose indices lay in a read checkout of its target committed wrong records

**How it showed.** With blocks of 1 MiB, a permutation that was inverted in place had a quarter of its records wrong, and the job
exited with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Beyond 65,536 indices, `ScatterOrder` scans the caller's indices again for each slice. Earlier slices had overwritten
them by then.

**Fix.** The indices are copied like the records: see
[scatter-from-a-view-of-the-same-rows](scatter-from-a-view-of-the-same-rows.md).

**Test.** `test_a_scatters_indices_may_lie_in_a_checkout_of_their_target` in tests/cluster/test_api.py.

**Cost.** One copy of a block, for such a scatter.

**Independent check.** In Python, one view served as both the indices and the values of a write of its own rows. The result agreed
with NumPy.
