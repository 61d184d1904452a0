# A Python view that was the value of a write, and was also kept in a list, changed

**How it showed.** After its `with` block a view was kept in a list, and `x[1:6] = kept[0]` then changed it.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The caller holds a write's arguments until it returns, so such a view was let pass, with all else that referred to it.

**Fix.** The argument itself is made to show a copy of its memory, so every reference to it keeps its values. Each view and slice
now has a hidden array as its base. If that is still alive afterwards, another slice is in use, and the write is refused like any
other.

**Test.** `views_that_are_written_back_keep_their_values` in tests/python/workers.py.

**Cost.** One more copy of at most a block. A write from a view is refused if a slice of it is kept too.

**Independent check.** No memory dangles. But a `memoryview`, a masked array, a subclass or a sliding window of the argument refers
to the argument and not to its base. It still showed the cache, and this write and later ones changed it silently. Now the argument
is moved only if nothing but variables and lists holds it, and otherwise the write is refused. The test is
`other_kinds_of_view_of_one_that_is_written_back_keep_their_values`.
A second check wrote a view back in 17 ways, each beside 15 kinds of alias or holder and with none, on Python 3.11 only. No value changed. A chained assignment,
`operator.setitem` and a wrapper's `__setitem__` are refused even without an alias, with the advice to keep a copy.
