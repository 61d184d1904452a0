# A repeated program with other bodies replaced an earlier run's snapshots

**Found by** an independent check of [the log of snapshots](own-snapshots-keep-a-requeued-nbody-from-starting.md), which had brought it.

**How it showed.** A program was repeated under `--run` and `--checkpoint`, and gave `nbody` other bodies from memory. The earlier snapshots were replaced without a word.

**Cause.** Any input without files counted as the same input.

**Fix.** Such rows get a digest too.

**Test.** `bodies_from_memory_must_be_the_same_too` in tests/cluster/test_spared_files.py.

**Cost.** One more reading of the rows, in a run with checkpoints and snapshots.
