# At a prompt, a phase that failed undid earlier assignments

**How it showed.** After `x[:] = 7`, an export to a folder that did not exist raised an error about the path. The corrected export
succeeded, and wrote zeros.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The assignments shared their epoch with the next phase, and were rolled back with it. The next phase then recovered
without a word.

**Fix.** An interactive job commits its writes, attributes and changes of the catalogue before a phase begins. Reductions still go
into that phase's results. After a phase has failed the job recovers at once, so that the next assignment does not raise the old
error.

**Test.** `test_at_a_prompt_a_phase_that_fails_undoes_no_assignment` in tests/python/test_setup.py.

**Cost.** One more sync before a phase at a prompt, if anything is unsaved, and one after a science call.

**Independent check.** Phases and a long loop with helper threads failed at a prompt after writes, accumulations and results that
were too large. Each earlier assignment stayed.
