# The release of a view undid other threads' changes of variables

**Found by** an independent check.

**How it showed.** A `nonlocal` total that items raised under a lock was saved as 994 to 998, for 1000.

**Cause.** Rebinding a view wrote back a snapshot of all of the frame's variables.

**Fix and test.** See [write-after-a-view-undoes-other-threads-assignments](write-after-a-view-undoes-other-threads-assignments.md).
