# A job ended with 0 before a lost machine's copies were rebuilt

**How it showed.** After the loss of a machine's folder, a job that made no commit exited with 0 at once, and `status` showed two copies.
One more loss then lost data.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Only a prepare waited for the repairs. The status counted a worker's missing copies only while it was rebuilding them.

**Fix.** Each worker finishes its repairs before the barrier that ends the job, syncs what it has mended, and looks whether its files are
still there. A repair that fails ends the job with its error. `ls`, `verify`, `drop` and `export` skip this, so that they can end on full
disks. The status shows one copy if any worker lacks one, or if workers that it does not see may.

**Test.** `Repair.AJobDoesNotEndBeforeTheLostCopiesAreRebuilt` in tests/sim/directed; `a_job_without_a_commit_rebuilds_lost_copies` and
`if_a_copy_cannot_be_rebuilt` in tests/cluster/test_store_files.py; `Summary.HasOneCopyUnlessAllRepairsAreKnownToBeOver` in
tests/unit/monitoring.

**Cost.** After a loss, a short job takes as long as the repair. One that only reads now fails if there is no room for the second copies, or
if the only copy of a block is corrupt.

**Independent check.** A `blocks` file that was put back, punched, or cut and regrown after the last sync went unnoticed, and the job exited with 0 on one copy.
The job's end now reads the label and the manifests back, and every block if another program has had a file open for writing
(`a_job_that_ends_after_an_accident_leaves_two_real_copies` in tests/cluster/test_live_folders.py). That costs a few reads of a page.
