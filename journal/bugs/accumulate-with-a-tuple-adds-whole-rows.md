# `add((i, j), 1)` on a mesh added to the whole rows i and j

**How it showed.** Three points that were counted into a 4 x 4 mesh, as one would with `np.add.at`, gave a histogram whose sum was
24.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Accumulator.add` took a tuple for a list of rows, and broadcast the value over each of them.

**Fix.** A tuple that NumPy would take as indices of several axes raises `IndexError`, which says to use a flat array and
`np.ravel_multi_index`.

**Test.** `accumulating_at_a_tuple` in tests/python/workers.py.

**Cost.** A program that gave the rows of a matrix as a tuple must give them as a list.

**Independent check.** Tuples of several lengths, nested lists and masks either agreed with `np.add.at` or were refused.
