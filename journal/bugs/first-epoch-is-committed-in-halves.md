# Creating an array in the first epoch committed its writes without its attributes

**How it showed.** A program that calls `sync` itself wrote, set the attribute that counts its steps, and created an array. A
worker died before the sync. The write had been saved and the attribute had not, so the step was taken twice, with exit code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The creation was a hidden commit, which took the epoch's writes along and left its contributions behind.

**Fix.** The changes of the catalogue before a program's first write, contribution, phase, `sync` or `recover` are now its *setup*
(src/worker/setup.h). Nothing commits before the program's first sync. A change after a write is an ordinary part of the epoch.
Committing at once while nothing has been written would not do: one rank may have written while another has not, and they would
fall out of step.

**Test.** `test_each_step_counts_once_after_a_kill` in tests/python/test_setup.py, with the program `edits_after_writing`.

**Cost.** The store's epoch no longer counts the creations before a first sync. A program whose steps *begin* with a resize or a
drop must call `recover` before the first step. Otherwise that edit looks like its setup, and a recovery ends in a UsageError that
says so.

**Independent check.** Programs of both styles ran 36 times on a store of the earlier build, with three random kills each, in the
setup and in the first epochs. No step counted twice.
