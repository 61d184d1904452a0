# A resume that no longer names the written snapshots ends before `--steps` times `--dt`

**How it showed.** `nbody --steps 10 --dt 0.1 --snapshot-at 0.25,0.5` ends at time 1, after 11 steps. It is made longer
with `--resume --steps 20`, without the snapshots that are written already. It exits with 0 at time
1.9. With them it ends at 2.

**Cause.** Only this command's `--snapshot-at` turned a count of steps into an end.

**Fix.** So does a saved state whose time is behind its count of steps. Always aiming at a time would change the last step's last bits, and so a longer run's.

**Test.** `test_each_snapshot_of_counted_steps_is_written_or_refused` in tests/cluster/test_nbody_defaults.py.

**Cost.** None.

**Found by** an independent check of the fixes.
