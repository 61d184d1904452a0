# A resumed setup that cleared up dropped or emptied what the steps had saved

**How it showed.** A program read its step, and then dropped any snapshots that it found. On `--resume` it dropped those of its own
saved steps. So did a program whose run had begun without any edit. One that began with `resize(0)` lost its log.

**Cause.** Those lines had nothing to do when the run began, so the saved setup lacked them. A replay took them for the beginning of
a step. A run with an empty setup was not replayed at all.

**Fix.** An empty setup is saved like any other. An edit is suspect if it leads back to the catalogue that the setup left: the drop
of an array that a step has created, or a resize to the setup's size. If the program has not read where it stands, such an edit is
passed over. Otherwise the sync is refused, unless no `recover` follows the edits and earlier steps of the run have begun with at
least as many.

**Test.** `test_a_setup_that_clears_up_does_not_undo_saved_steps` in tests/python/test_setup.py.

**Cost.** A program that means such an edit on a resume must call `recover` before it, as the error says.
