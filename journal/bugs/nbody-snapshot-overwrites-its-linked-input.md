# A snapshot of `nbody` replaced the run's own input, if that was named through a link

**How it showed.** With `latest.h5` a link to `run_000004.h5`, `nbody latest.h5 --snapshot-every 2 -o run.h5` renamed
its own step 4 over the input, and then failed because the input had changed.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The check at the start took the step's number from the input's name as it was given, and `latest` has none.

**Fix.** The check also looks at the name that the link leads to. And each snapshot's name is compared with the input
just before it is written, which covers chains of links, hard links, and an input that is an array of the store. A run
that is refused there can be resumed with another output.

**Test.** `test_a_snapshot_does_not_replace_an_input_that_is_named_through_a_link` in
tests/cluster/test_whole_outputs.py.

**Cost.** None. A run whose `--steps` end before the input's number is no longer refused.

**Independent check.** The input was named through a hard link, a linked folder, a wildcard over links, and an external
link of HDF5. Each run was refused, and so was one whose final output was the linked input.
