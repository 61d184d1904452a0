# A resume went on with zeros for an older array that its run had written to

**Found by** reading the fix of [resume-after-a-drop-goes-on-with-zeros](resume-after-a-drop-goes-on-with-zeros.md).

**How it showed.** A run added to an array that an earlier run had made, and was stopped. After `drop`, its resume made the array anew, skipped the saved phases, and exited with 0.

**Cause.** Arrays from before the run were exempt from the check, so that an old result can be dropped. The metadata did not say which of them the run had changed.

**Fix.** A commit names the arrays that its run writes for the first time, and the metadata keep them until the next run. The drop of such an array counts as that of one which the run has made.

**Test.** `test_an_older_array_that_was_dropped_is_missed_if_the_run_has_written_to_it` in tests/cluster/test_run_outcomes.py.

**Cost.** A delta and a snapshot each have one more field, with a few bytes for each array. What a run wrote under an older version is not known.
