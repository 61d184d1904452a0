# A Python view that was the value of a write, and was also kept in a list, changed

**How it showed.** After its `with` block a view was kept in a list, and `x[1:6] = kept[0]` then changed it.

**Cause.** The caller holds a write's arguments until it returns, so such a view was let pass, with all else that referred to it.

**Fix.** The argument itself is made to show a copy of its memory, so every reference to it keeps its values. Each view and slice
now has a hidden array as its base. If that is still alive afterwards, another slice is in use, and the write is refused like any
other. A `memoryview` that was taken of the argument earlier still shows the cache.

**Test.** `views_that_are_written_back_keep_their_values` in tests/python/workers.py.

**Cost.** One more copy of at most a block. A write from a view is refused if a slice of it is kept too.
