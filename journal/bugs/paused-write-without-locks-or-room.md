# Without locks or room, a paused worker's write reached the finished output

**How it showed.** On a file system without locks, a worker was stopped at a write. The others finished the file, and the user edited it. The worker woke, and undid 131,072 of the edited values.

**Cause.** [The first fix](paused-write-reaches-a-finished-output.md) asked the file's locks whether a writer was left, and named the file itself if they were silent or a copy did not fit.

**Fix.** The locks are deleted, and so is the look at the file's name before each write. One phase before the first write, and one after the last, save the generation and a sum of random numbers, one from each process.
If the two differ, some writer may have left without ending, and a fresh copy gets the name. If the copy can't be made, the job fails, and can be resumed.

The copy is one phase, since a loss during it spoils it in the same way. With a loss each minute a large one would never commit. So after four generations rank 0 copies alone, and keeps its copy through the others' losses.

**Test.** `test_the_write_at_which_a_worker_was_paused_does_not_reach_the_finished_file`, now without locks, and the three tests after it in tests/cluster/test_stale_output.py.

**Cost.** One more sync for each output. A plain crash, a join or a resume during the writing now costs a copy too, and room for it: a closed connection does not prove that a process is gone.
The launcher knows that of the workers that it has reaped, and could spare those copies if the ledger recorded it.

**Found by** an independent check of the clients' calls.

**Independent check.** The former bug's script passes. ext4 and XFS were filled just as the copy began, once with the store on the same disk. The job failed with its remedy, left no name and no copy, and was resumed to the right bytes. Seven kills and pauses in a row, each at the next copy, left one right file of .npy, CSV and FITS.
The test of a job that is killed in the copy has its HDF5 case back. No network file system was tried.
