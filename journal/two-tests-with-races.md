# Two tests that failed now and then

**`Accumulate.WorkersThatDisagreeRollBackAndDoNotHang`** failed in 2 of 129 runs on three crowded cores, and in 2 of 62 at 022a286a. The first guess was the new rollback in `recover`, but the older build lacks that.
A marked `catch` showed the cause: two workers disagreed while a third was still in its first `recover`, which then threw the expected error. The test now expects it from there on. 200 of 200 runs pass.

**`a_worker_that_dies_at_any_sync_keeps_its_old_folder_whole`** once never died during the move, and failed its check of that. No folder was harmed.
It kills the worker at its Nth sync, for each N, but the number of syncs varies: six sweeps ended at 23 or 24. Counting only those on the worker's own disk, all six ended at 15.
To skip the move takes a shift of two syncs, which was not seen, so that cause is inferred. Both sweeps now run, and the second must meet the move.
