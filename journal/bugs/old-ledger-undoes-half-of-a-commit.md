# A start on an old ledger undid half of the last commit

**How it showed.** A job of four workers on two machines died just after a sync had returned, and its ledger was put back to a backup from the epoch before.
The next start ended, rightly, with "Was the ledger restored from a backup? Nothing was erased". But the printed `--rebuild-ledger` then found no copy
of half of the records, in six tries of six, and the store could not be opened again.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only each machine's first worker records a commit before the sync returns. The others have prepared it, and record it up to 200 ms later.
At the next start the first workers refused the ledger. Meanwhile the others believed it, and recorded a rollback.

**Fix.** What an earlier process has prepared is dropped only when its disk catches up with a generation that can run. By then the members have
all of the ledger's commit, and none of their disks has contradicted the ledger. After a reopening, which has compared the disks already, it is dropped at once as before.

**Test.** `a_start_on_a_ledger_that_lacks_the_last_commit_leaves_that_commit_whole` in tests/cluster/test_live_folders.py.

**Cost.** None. The space of such an epoch was given back at that moment before, too.

**Independent check.** The bug was found a second time, with three hosts of three workers and a site's etcd that was put back to a copy of its folder.
At fcb688c the rebuild found no copy of parts of the array. With the same rule, written independently, it gave the right answer, on three hosts and on one.

In another check, the test failed without the fix. On two and three hosts, a site's etcd was restored from a snapshot of the epoch before. Two starts were refused, and the rebuild then had the whole commit, also with one disk wiped.
An epoch that was prepared and never committed stayed undone: after a plain start, after a rebuild, and after a start that was blocked first. On a full ext4 and a full XFS the next job gave its space back.
3,000 new seeds of the simulator passed. The planted bug `prepare-dropped-before-view-change` is caught by its directed test, though by none of 2,000 seeds. tests/model/commit.pml still dropped
the prepare at once. It now keeps it as the code does, and holds. It has no ledger that is put back.
