# Two tests that failed now and then

**`Accumulate.WorkersThatDisagreeRollBackAndDoNotHang`** failed in 2 of 129 runs on three crowded cores, and in 2 of 62 at 022a286a. The first guess was the new rollback in `recover`, but the older build lacks that.
A marked `catch` showed the cause: two workers disagreed while a third was still in its first `recover`, which then threw the expected error. The test now expects it from there on. 200 of 200 runs pass.

**`a_worker_that_dies_at_any_sync_keeps_its_old_folder_whole`** once never died during the move, and failed its check of that. No folder was harmed.
It kills the worker at its Nth sync, for each N, but the number of syncs varies: six sweeps ended at 23 or 24. Counting only those on the worker's own disk, all six ended at 15.
To skip the move takes a shift of two syncs, which was not seen, so that cause is inferred. Both sweeps now run, and the second must meet the move.

**`test_promises_hold_under_faults[plain-loop]`**, a third, once found that no run of cache hits had lasted through its pause. The client noted "hitting", upon which the driver pauses it, before it took a lock and made the run's first read.
A pause in that lock or read was not timed, and if the read then threw, the run was not recorded at all. With a sleep of 0.5 s at that place the test fails in that way. The client now makes the note inside the run, and passes with the same sleep. The test's checks are unchanged.

**`test_a_folder_that_is_left_from_another_name_is_not_believed`**, a fourth, once waited for a host whose launcher had not renamed its folder. It leaves a folder alone while that is locked.
The tests' `crash` returned when no process was listed in the host's namespace, but a process leaves that list with its first thread, and its locks go with the last, which may be in an fsync.
That cause is inferred: the failure came at a load of 90, and was not repeated. `crash` now waits for the last thread. It reads that from /proc, since conda's Python has no `os.pidfd_open`.

**`test_a_preempted_job_abandons_its_store_if_the_disks_were_emptied`**, a fifth, once ended as FAILED before our script had begun again. The test cuts Slurm's wait after a requeue short, and had done so within the requeue's own second.
Slurm then said "Job credential revoked", and "already killed, do not launch batch job". The tests now let two seconds pass. Their checks are unchanged.
