# A view that was written back was refused from Python 3.12 on

**Found by** an independent check.

**How it showed.** `x[1:6] = view` raised `UsageError` on Python 3.12 and 3.13.

**Cause.** The package knew an assignment by its opcode, and Python 3.12 has a new one for slices.

**Fix and test.** See [write-after-a-view-undoes-other-threads-assignments](write-after-a-view-undoes-other-threads-assignments.md).
