# --overwrite was advised for a link to the input

**Found by** `test_a_snapshot_does_not_replace_an_input_that_is_named_through_a_link[True]`, in tests/cluster/test_whole_outputs.py, which also shows the fix.

**How it showed.** The input was a link to a link that had a snapshot's name. `nbody` took that for another run's snapshot, and advised `--overwrite`, which never replaces an input.

**Cause.** The check before the first step knew only the two ends of a chain of links.

**Fix.** It looks at every link of the chain. That costs nothing.
