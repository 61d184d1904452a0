# A new run with `--from` began on another run's result

**Found by** an independent check of the operator's tools.

**How it showed.** Two branches had one `--checkpoint`. The second restored the first one's result, and gave 111 for 101.

**Cause.** The folder's checkpoint was preferred whenever the text of `--from` was the same.

**Fix.** A job with `--from` that would begin a run on such a checkpoint is refused, with both ways on.

**Test.** `a_new_run_with_from_begins_on_what_that_names_or_is_refused` in tests/cluster/test_run_outcomes.py.

**Cost.** A sweep with `--from` that goes on with a new name on new disks must begin with one of its earlier runs, or leave the option out.
