# A Python view that was used after its `with` block did not keep its values

**How it showed.** After `with x.read(0, 5) as before: ...`, the assignment `x[:] = before + 10` changed `before` too, although
`help(ea.Array.read)` says that it keeps its values.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The view is the cached block, and a write goes into that block.

**Fix.** Each view is recorded with its rows. A write of those rows does what a sync does: it rebinds the variables that hold the
view to copies, and raises `UsageError` before it changes anything if a slice or a container still holds it. One case is let pass:
the view is itself the key or the value of the assignment. Its variables still get copies, but a second reference in a container
can't be told from the caller's, and sees the new rows.

**Test.** `views_keep_their_values` in tests/python/workers.py.

**Cost.** A write of rows of which a slice is still held after its block is refused. Writes of other rows cost a look at the views
that are alive.

**Independent check.** The rows were written by a negative index, a mask, a second handle and a discard, and the view kept its
values. A swap of two views in one statement is refused.
