# An item was lost if `Items::ahead` threw

**How it showed.** The prefetch hook of a loop of 40 items threw, and the phase caught that. It committed 39 items, and the job
exited with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The item had left the queue when the hook was called, and only items that were still queued counted as skipped.

**Fix.** An exception from `ahead` marks the phase as having skipped items, so it fails even if it catches the exception. So does
one from `home`, or from a thread that can't start, which lost all items in the same way. An exception from the `interrupted` hook
of `Job::join`, which unwound a thread whose task was still running, now counts as an interruption.

**Test.** `Phases.OneWhoseHookThrowsDoesNotCommitThoughItGoesOn` in tests/cluster/programs/phases.cc, for `ahead` and `home`.

**Cost.** None.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.
