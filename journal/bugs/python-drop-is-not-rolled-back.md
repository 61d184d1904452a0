# A `drop` or `resize` before the first sync took effect at once

**How it showed.** A script dropped a saved array, created it anew, and failed before its only `sync`. The saved data were gone,
although docs/python.md says that a drop rolls back. At a prompt the same held after a sync too.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Until a program had called `sync` or `recover`, each change of the catalogue was a commit of its own, and an
interactive job never left that state.

**Fix.** The changes of the catalogue before a program's first write, contribution, phase, `sync` or `recover` are now its *setup*
(src/worker/setup.h). They wait, and commit with the first sync, or as small phases when the first phase begins. At a prompt every
change belongs to the running epoch. The setup is kept through the loss of a machine, since it lies before the program's loop. If
the epoch is refused, its drops and resizes are forgotten.

**Test.** `test_a_drop_or_resize_that_no_sync_commits_loses_nothing` and `test_a_program_that_only_creates_an_array_saves_it` in
tests/python/test_setup.py.

**Cost.** A program that only edits the catalogue saves that when it leaves. Python can't tell there whether the program has
failed, so without a sync it saves only creations, and warns of a drop. A program that writes and never syncs saves no array at
all. In the first epoch, as in any other, an array can't shrink and then grow, nor be resized and then accumulate.

**Independent check.** Programs of both styles ran 36 times on a store of the earlier build, with three random kills each, in the
setup and in the first epochs. A C program that only edits the catalogue lost a worker while it left. Nothing was lost. A C++ or C
program that drops an array, writes nothing and then returns 1 still saves the drop, as the header says.
