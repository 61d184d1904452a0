# `np.delete` took the G, box and time from returned bodies

**How it showed.** A run from `np.delete(half.bodies, 3)` began at time 0, without the header of the first run. `np.squeeze` of one row raised a `RuntimeError`.

**Cause.** So that comparisons of [those bodies](returned-bodies-lose-their-g-box-and-time.md) give plain values, `__array_wrap__` made every result plain. NumPy passes whole rows through it too.

**Fix.** A result that has columns keeps the `meta`.

**Test.** `test_a_run_goes_on_from_bodies_that_are_no_table` in tests/python/test_notebook.py.

**Cost.** None.

**Found by** an independent check of the fix.

**Independent check.** Its test fails without it. 39 operations gave the same bytes as on a plain array, with NumPy 1.24. Every form of `np.delete` and `np.insert` kept the header. `np.append`, `np.resize`, `np.where` and a generator's `permutation` give the numbers alone, as `np.concatenate` does.
