# A resume after the first step passed over the edit with which the second begins

**How it showed.** A program that calls `sync` itself began each step by growing or replacing an array, with no `recover` before the
first. Resumed when one step was saved, it took its second step without that edit, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The first step's edits are saved as the setup, and only a second step shows that they are repeated. Up to then the calls
and the store equal those of a program that makes the edit once, so no replay can be right for both.

**Fix.** A worker that passes over a drop or resize, and gets no
`recover` before its step, brings a *doubt* to its next sync. The sync is refused, and saves nothing, if every worker has one. A
worker that has come through the first sync has none, and the sync compares the workers' edits, so a replacement still joins a
running job. At first this held only when one sync was saved; see step-of-several-syncs-loses-its-opening-edit.md.

**Test.** `test_a_second_step_is_not_saved_without_the_edit_that_the_first_began_with` in tests/python/test_setup.py.

**Cost.** A right program whose setup resizes or replaces an array is refused too, if it has no `recover` before its first step and
all its workers restart. It goes on once that call is added. New optional fields in the metadata and in a
sync's outcome; a run of an older build saves its setup with its next sync.

**Independent check.** Steps of several syncs were still wrong, and are mended. Of 36 random programs, all were right with `recover`.
Without it 20 were right and 16 refused. The 13 that were refused among the first 30 were resumed with that call added, and were right.
