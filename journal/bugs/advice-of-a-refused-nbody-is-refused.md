# The advice of a refused nbody was refused

**Found by** CI, in `test_a_kind_that_was_added_by_hand_is_read_or_refused`.

**How it showed.** `nbody --dir store` refused its input and advised `--velocity 0`. With that option, it "would replace an unfinished run".

**Cause.** Opening an input saves a phase, and [every failed `nbody` was guarded](repeated-command-applies-saved-phases-twice.md), with steps or without.

**Fix.** The steps are in work arrays, so a failed, unnamed command of ours is not guarded if the store has none (`has_failed_without_steps`).
A mark in the run's record would be exact, but changes the commit and the ledger. At first `--start-over` was still needed beside the bodies of an earlier run, and with `--checkpoint`.
No mark is needed after all: the disks know which arrays the run has made or written, and the commit of a run's beginning now asks them too (cluster/metadata/guarded_run.h).

**Test.** That one, and `test_a_failed_nbody_is_guarded_only_if_it_has_steps_to_lose` in tests/cluster/test_run_outcomes.py.

**Cost.** None.
