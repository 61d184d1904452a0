# `--resume-changed` lets a finished run of a sweep take up the stopped one

**Found by** an independent check of resumes.

**How it showed.** A sweep of named runs stops in its second run. The user mends the script, and starts the loop again
with `--resume-changed`. The first run, which has finished, now takes up the second's saved phases,
and runs the rest with its own arguments. The second then runs nothing. Both exit with 0, and the
answer is 13, not 22.
Promise: "a sweep can simply be started again", a run that "has finished says so", and "after
mending a program, use `--resume-changed`" (docs/operations.md).
With that option "you vouch" for the saved phases (docs/reference.md), but the user has named
another run, so the name at least should be heeded.
Right: a name that the store knows as an earlier run never stands for the last run.

**Cause.** `is_held_to_its_name` is false for `resume_changed`, and `wants_saved_run` then takes any
saved run (src/ledger/record/runs.cc).

**Fix.** `--resume-changed` never takes one name for another. An earlier run says that it has finished, and a new name is refused.

**Test.** `test_resume_changed_never_takes_one_name_for_another` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** That option no longer renames a run.
