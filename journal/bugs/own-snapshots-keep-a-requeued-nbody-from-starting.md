# A run's own snapshots kept a requeued `nbody` from starting

**Found by** an independent check of the checkpoints.

**How it showed.** `nbody --run batch --checkpoint C --snapshot-every 20` lost its allocation before its first checkpoint. The same command on empty disks exited with 2.

**Cause.** The guard of b296ed47 knew a run's snapshots only from a saved phase, which had gone with the disks.

**Fix.** The [log of snapshots](snapshot-replaces-a-file-that-appears-later.md) also has a digest of the command, its folder of checkpoints, the physics and all bytes of the input. A job that asks to resume, and has the same, may replace those files. The run's name alone would not do: job.sbatch calls every run `batch`.

**Test.** `a_run_that_has_lost_its_store_knows_its_snapshots` in tests/cluster/test_spared_files.py.

**Cost.** None beyond the log. Without `--checkpoint` the input has no digest, so such a run still needs `--overwrite`.

**Independent check.** At first any input without files counted as the same, so a program with other bodies in memory replaced the snapshots. Such rows now get a digest too,
which costs one more reading in a run with checkpoints and snapshots. `bodies_from_memory_must_be_the_same_too` shows it.
