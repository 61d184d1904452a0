# At a prompt, a phase forgot a thread's refused write

**Found by** an independent check of the programs' interfaces.

**How it showed.** A pool wrote without a handle, and nobody looked at its futures. The next phase computed on zeros,
and nothing raised.

**Cause.** The commit before a phase at a prompt lacked the check that a sync has, and the next attempt cleared the
note.

**Fix.** `save_interactive_epoch` makes the check, also if there is nothing to save.

**Test.** `test_a_phase_at_a_prompt_reports_a_threads_refused_write` in tests/python/test_half_done.py.

**Cost.** None.
