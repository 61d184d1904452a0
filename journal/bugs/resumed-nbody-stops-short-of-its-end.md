# A resumed run stopped short of its end

**How it showed.** A run with `--steps 10 --until 1 --snapshot-at 0.25,0.5,0.75` was extended with `--steps 20 --until 2 --resume`. It ended at time 1.8, with exit code 0.

**Found by** an independent check of the science commands.

**Cause.** The count of steps ended a run unless the present command had `--snapshot-at`. The earlier snapshots had cut two steps in two.

**Fix.** With an end, only the time ends the run, and `--steps` only sets the length of a step.

**Test.** `test_a_resume_reaches_its_end_although_snapshots_have_cut_steps` in tests/cluster/test_nbody_defaults.py.

**Cost.** A run that an earlier version began with `--steps` and an end counts as resumed with other options, so it writes its output anew.
