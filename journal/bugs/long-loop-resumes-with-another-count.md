# A long loop that was resumed with another number of items ran the old ones

**How it showed.** A loop over 200 files was stopped, and resumed with 300 or with 100. It ran the rest of the old 200, and exited
with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A save listed the unfinished items, but not how many items there were.

**Fix.** Each save records the count, and an attempt whose `describe` gives another throws UsageError with both numbers. A loop
that had ended is skipped like any saved phase, without a look at its items: `describe` may read arrays, and so can't be called
outside a phase.

**Test.** `test_a_loop_is_not_resumed_with_another_number_of_items` in tests/cluster/test_long_loops.py.

**Cost.** A few bytes in each save. A loop that an older build saved is not checked.

**Independent check.** A loop that had ended was indeed skipped with another count: see ended-loop-is-not-checked-on-resume.md.
