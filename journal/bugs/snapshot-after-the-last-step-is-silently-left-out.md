# A snapshot after the last step was left out in silence

**How it showed.** `nbody --steps 10 --dt 0.1 --snapshot-at 0.5,7` exits with 0, and neither writes the snapshot at 7 nor says a word about it.
With `--snapshot-at 0.55,1`, both times lie within the ten steps. But the first shortens a step, so the run now ends at 0.95, and the snapshot at 1 is left out as silently.

**Cause.** With `--steps` there was no end to compare with, and a step that a snapshot had cut counted twice.

**Fix.** With `--dt` the end is steps times dt. With chosen steps, the run writes its output and then fails, naming the snapshot and the way on. Refusing that combination would have refused runs that reach theirs.

**Test.** `test_each_snapshot_of_counted_steps_is_written_or_refused` in tests/cluster/test_nbody_defaults.py.

**Cost.** Each snapshot between two steps adds a step.

**Found by** an independent check of the science commands.
