# A run did not go on from its checkpoint on the same hosts, if two disks were wiped

**Found by** an independent check of the operator's tools, on pretend hosts.

**How it showed.** A run on three hosts stopped at a checkpoint, and two disks were wiped. The same command failed with "there is no ledger to use".

**Cause.** A folder gave way only if a host had left `--hosts`, since [added hosts might be late](late-added-hosts-lose-their-commits-to-the-checkpoint.md), and further.

**Fix.** `latest-store` also names the latest job's ledger. If that is the host's own, and that job has stopped at a checkpoint, no host can be further. The folder then gives way once all hosts have answered, and too many are empty.

**Other ways.** The stop mark alone is not enough: a later job may have run on added hosts without this one.

**Test.** `a_stopped_run_goes_on_from_its_checkpoint_on_hosts_that_were_mostly_wiped` in tests/cluster/test_taken_folders.py.

**Cost.** Each job writes the note. After a crash, or if the ledger was made anew during the job, the operator still has to choose the checkpoint.
