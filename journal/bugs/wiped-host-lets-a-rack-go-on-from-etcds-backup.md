# One wiped host let a rack go on from a backup of the site's etcd

**Found by** an independent check of fencing, with a real etcd and its backups.

**How it showed.** Rack b was cut off, and rack a went on until its power failed. The etcd was restored. One host of a came back empty, and made a majority with b. They went on from step 3 of 18.

**Cause.** The majority counted every member. Two majorities then overlapped only in a host that had forgotten everything.

**Fix.** It counts only the machines that have the commit, less one if any of them is not marked (`why_no_sole_quorum` in `ledger/record/quorum.cc`).

**Test.** `GroupsThatFollowOneRecordOfASiteShareAHostThatRemembers` in tests/unit/ledger/record/quorum_test.cc.

**Cost.** With `--etcd`, a bare majority no longer goes on if one of its hosts has just been rebooted or wiped.
