# A backup that was copied over a store left a checkpoint of etcd that later locked the store

**How it showed.** A store on three hosts was backed up, and a job made 1,100 commits. The backup was copied over the folders with `cp -a`, and the job was run again, with success.
The job after that failed on every host: each worker's folder "belongs to another store". That happened in one of two tries in which a member had been restarted during the first job. The version without checkpoints went on.

**Cause.** Copying over a folder removes nothing, so the checkpoint of the job that was undone stayed. The second job came to a snapshot with the same term and index, as is likely, and took that file for its own.
At the next start etcd got the database of the undone job, and applied the other job's entries to it.

**Fix.** Before each start, the launcher removes every checkpoint that is ahead of the log. It takes none of a database that is older than the snapshot, since the undone job's snapshots stay too.

**Test.** `test_a_backup_that_is_copied_over_a_store_gets_no_checkpoint_of_the_job_that_it_undoes` in tests/cluster/test_etcd_members.py, and two cases in tests/unit/ledger/backends/checkpoints_test.cc. The first case was run again three times, and went on each time.

**Cost.** Each start reads all of the member's checkpoints, of which there are up to five. A version without checkpoints removes none, so before you return to one with a backup, empty the folders.

**Found by** an independent check of [the fix that brought checkpoints](etcd-starts-on-a-damaged-database.md).

**Independent check.** On two and on three hosts, a backup was copied over a job of 1,100 commits. Another such job came to a snapshot of the same name, and it and the two after it gave the right answer.
So did a job for which every member's database had been zeroed after such a rerun. No member was restarted during these jobs, and the tests were not run on the version just before the fix.
