# A resumed setup that cleared up dropped or emptied what the steps had saved

**How it showed.** A program read its step, and then dropped any snapshots that it found. On `--resume` it dropped those of its own
saved steps. So did a program whose run had begun without any edit. One that began with `resize(0)` lost its log.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Those lines had nothing to do when the run began, so the saved setup lacked them. A replay took them for the beginning of
a step. A run with an empty setup was not replayed at all.

**Fix.** An empty setup is saved like any other. An edit of a replayed setup is suspect if steps have created, resized or dropped
that array since. A `recover` that ends the setup takes such edits back. Without one, the first sync is refused.
A first fix looked only for edits that lead back
to the setup's catalogue. Random programs then showed a setup that grew a step's array, and one that made a dropped array again.

**Test.** `test_a_setup_that_clears_up_does_not_undo_saved_steps` in tests/python/test_setup.py.

**Cost.** A program without `recover` that means such an edit on a resume is refused until it has that call, as the error says.

**Independent check.** A setup's drop was still accepted if some step had begun with a drop of another array. That exception is gone:
step-of-several-syncs-loses-its-opening-edit.md.
