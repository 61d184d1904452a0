# A job restored and unpickled another user's checkpoint

**How it showed.** `--checkpoint` named a folder that another user had made, with a run of the same name. The job ran its pickles.

**Cause.** Only `--dir` was checked for its owner and mode.

**Fix.** `--checkpoint`, `--from` and `epocharray checkpoint` get that same check. It now also refuses entries that others can write, which the advice `chmod go-w` left open. A variable vouches for a colleague's folder. The first try also advised `EPOCHARRAY_TRUST_PARENTS` for a foreign folder, which does not help.

**Cost.** Checkpoints below a group's folder need a variable.

**Test.** `test_checkpoints_of_another_user_are_taken_only_on_trust` and the next in tests/cluster/test_other_users.py.

**Found by** an independent check of the default settings.
