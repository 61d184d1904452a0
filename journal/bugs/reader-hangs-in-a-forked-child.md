# A reader hung in a child that was forked while other threads read

**How it showed.** With three threads that read a checkpoint of 320 files, 3 of 9 forked children hung in their first read.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** The child inherited a cache's mutex while it was locked. Files were closed under that lock, so it was held often.

**Fix.** The caches share one mutex, which a fork takes first. Evicted files are closed outside it. Then none of 200 children hung.

**Test.** `Recent.AChildThatIsForkedBesideABusyThreadCanUseIt`.
