# A run whose wildcard matched its own snapshots could not survive a fault

**How it showed.** `nbody '*.npy' -o run.npy --snapshot-every 2` ended with "has changed" when a worker was killed after the first snapshot, and `--resume` was refused.

**Cause.** Each worker that starts expands the wildcard, and then found the snapshots too.

**Fix.** Such a run is refused at its start. The names of its first thousand snapshots are tried.

**Test.** `test_a_wildcard_must_not_match_the_runs_own_snapshots` in tests/cluster/test_science.py.

**Cost.** It ran before, as long as nothing failed.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. It missed [a folder with two names](wildcard-takes-in-snapshots-through-a-link.md).
