# A sweep that was stopped could not be repeated on empty disks

**How it showed.** The run `a` had finished, and `b` was stopped with a checkpoint. On empty disks, `--run a` failed with `this job would replace an unfinished run`, and advised `--start-over`.
A script that stops at an error never got to `b`.

**Found by** [an independent check](../racks-check.md), by reading and then on real processes.

**Cause.** The check before a restore took every name but the checkpoint's last for a run that was about to begin.

**Fix.** It first asks whether the job has anything to do, as a worker does that joins a store.

**Test.** `a_sweep_that_was_stopped_goes_on_from_its_checkpoint` in tests/cluster/test_runs.py.
