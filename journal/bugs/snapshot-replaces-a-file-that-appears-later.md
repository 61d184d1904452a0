# `nbody` replaced a file that appeared under a snapshot's name during the run

**Found by** a reading of the code.

**How it showed.** A second run with the same `-o`, or the user, wrote `run_000004.npy` after the run had begun. The run replaced it, and exited with 0.

**Cause.** Names were checked only at the start. Later, a run could not tell a foreign file from its own, since it may have gone back to a checkpoint.

**Fix.** Before the rename, `SnapshotLog` appends the run's id, the name and the checksum to a hidden file beside the snapshots. A file in the way is replaced only if the log has it. Runs that 0.2 began have no log, and are not checked.
An extended attribute was tried first. NFS and Lustre may have none, and it stays on a file that `cp` overwrites. A mark in the header does not fit `.npy`. A file that appears in the instant between the check and the rename is still replaced.

**Test.** `a_file_that_takes_a_snapshots_name_during_the_run_is_spared` in tests/cluster/test_spared_files.py.

**Cost.** A hidden file for each series, and a small synced write for each snapshot. Before it replaces a snapshot, one worker reads all of it.

**Independent check.** At first only 16 of the 1,024 lanes were read, so an edit in a snapshot of 130 MB was missed. `an_edit_anywhere_in_a_large_snapshot_is_spared` shows that.

**Independent check.** A run that an earlier build had begun stopped at its own snapshot after a restore, since it had no log. The saved names now say whether a run has one. This was tried by hand, with that build.
