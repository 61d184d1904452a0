# A write in the background rebound the next view

**Found by** an independent check.

**How it showed.** While a pool wrote results, the view of a `with` block turned into a copy of the block before. Wrong rows were saved.

**Cause.** The write rebound the script's variable to a copy of the old view, after the main thread had bound it to the next.

**Fix and test.** See [write-after-a-view-undoes-other-threads-assignments](write-after-a-view-undoes-other-threads-assignments.md).
