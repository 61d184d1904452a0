# A replayed setup ran on a later store, and gave a wrong answer or could not be resumed

**How it showed.** An independent check resumed random programs without `recover`. One grew an array that a step had created, and one
made a dropped array again. Both exited with 0. Others first asked for something that had changed, and then replaced an array whose
size was another by now. They failed in every replay with "has N records, not M", also with `recover`.

**Found by** an independent check.

**Cause.** The first two edits were missing from the saved setup, and were taken for a step's. In the others the saved creation was
found, but was then compared with the array that had replaced it.

**Fix.** The first two are refused, as setup-that-clears-up-undoes-saved-steps.md describes. A saved creation is now passed over
whatever the size of its successor. Of 40 random programs with `recover`, all then gave the right store. Of 40 without, 27 did,
and 13 were refused.

**Test.** In tests/python/test_setup.py, `test_a_setup_that_clears_up_does_not_undo_saved_steps` and the program
`looks_and_replaces_an_array_twice`.

**Cost.** More programs without `recover` are told to call it.

**Independent check.** No wrong answer in 36 random programs of each style. A run of ac2ff59 whose setup replaces its array was
refused by `--resume`, and finished rightly with `--resume-changed`.
