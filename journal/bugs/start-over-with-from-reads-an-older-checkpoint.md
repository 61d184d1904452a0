# `--start-over --from` read an older checkpoint, under a name that the store remembered

**Found by** an independent check of the operator's tools.

**How it showed.** Two analyses were repeated after their source had moved on, and gave 2 for 4.

**Cause.** `check_source_is_unchanged` took every earlier name for a run that would do nothing.

**Fix.** It asks `begins_run`, which heeds the option.

**Test.** `a_new_run_with_from_begins_on_what_that_names_or_is_refused` in tests/cluster/test_run_outcomes.py.

**Cost.** None.
