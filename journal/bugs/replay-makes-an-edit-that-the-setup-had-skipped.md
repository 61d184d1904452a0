# A replay made an edit that the run's setup had not needed

**How it showed.** An independent check compared 180 random programs of syncs, stopped and resumed, with runs that met no fault. 11 gave another
store with exit code 0, six of them although they called `recover` before their first step. One setup extended an array if it was there, and a
later step created it. Another opened an earlier run's array, which a step dropped: the replay made it again, full of zeros.

**Found by** an independent check.

**Cause.** Those lines had nothing to do when the run began, so the saved setup had no edit to pass over. The replay ran them on the last commit.

**Fix.** A `recover` that ends the setup takes back its edits of arrays that steps have created, dropped, replaced or resized since.
Without that call the edit may be a step's, and is [refused](setup-that-clears-up-undoes-saved-steps.md) unless earlier steps began likewise.

**Test.** `test_a_line_of_the_setup_that_had_nothing_to_do_is_passed_over_too` in tests/python/test_setup.py.

**Cost.** A changed program that resumes a run must make new edits of such arrays after its first `recover`, or they are passed over.

**Independent check.** 209 random programs on one worker dropped, extended, emptied, replaced and created arrays in an earlier run, in their setup and in their steps. All called `recover` before the first step.
Each was killed or raised in one step, and ended with the same arrays and contents as without a fault.
