# A finished run was done again after its checkpoint was restored

**How it showed.** The runs `a` and `b` had finished on two hosts, whose disks were then wiped. `--run b` was started, and ended before it had restored anything.
`--run a` restored the checkpoint, and had nothing to do. `--run b` then began from its first phase, on its own results, and exited with 0: 18 in place of 12.

**Found by** [an independent check](../racks-check.md), by reading and then on real processes.

**Cause.** The commit of a restore changes two things in the ledger: it forgets the starts that have saved nothing, and gives the job the id of the run that it resumes.
The disks' copies of the ledger got those changes only in the next generation. An opening before that took the old start of `b` for a new start of the finished run.
A job with nothing to do never has that generation. A crash just after a restore would have done the same.

**Fix.** The commit makes both changes in each disk's copy too. It also forgets which launches finished the run that it replaces.

**Test.** `a_start_before_a_restore_does_not_make_a_finished_run_begin_again` in tests/cluster/test_runs.py, and `ARestoreChangesTheCopyOfTheLedgerAsItDoesTheLedger` in tests/unit/cluster/metadata/metadata_test.cc.
