# A command reported success for an output that it had not written, if an older file had that name

**How it showed.** The partial file of an export was removed while it was written. The command said `wrote 1500000 rows
to out.csv` and exited with 0, but `out.csv` was last week's.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** If the rename found no partial file, any file with the name was taken as proof that an aborted attempt had
renamed it already.

**Fix.** A phase before the rename saves the identity of the finished file: its size, and its inode and time of birth,
or its time of change where the file system has no time of birth. Only a file with that identity counts as renamed. The
inode alone would not do, since numbers are reused, and differ between the hosts of an sshfs mount.

**Test.** `test_an_older_file_does_not_pass_for_an_output_that_was_removed` in tests/cluster/test_whole_outputs.py.
Beside it, `test_an_output_whose_worker_is_lost_just_after_the_rename_has_its_name` guards the case that the old rule
was for.

**Cost.** One more sync for each output. Without times of birth, a paused worker's late write together with an abort of
the rename ends the job with an error, although the file is whole. A run that an older version stopped after it had
named an output, or while it named a CSV output, is refused by `--resume`; a snapshot that `nbody` had completed is no
obstacle.

**Independent check.** If the worker that renamed the file was lost, and only one of it and its successor saw times of
birth, as a file server and its client may, the job failed although the file was whole. The time of change now decides
in that case: `test_a_renamed_output_is_known_to_a_worker_that_sees_no_times_of_birth`. On four hosts, the loss of the
one that wrote, synced or renamed a snapshot left all files whole.
