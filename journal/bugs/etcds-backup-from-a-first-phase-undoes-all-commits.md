# A backup of the site's etcd from a job's first phase undid all of its commits

**Found by** an independent check of fencing, with a real etcd and its backups.

**How it showed.** The etcd was backed up before five hosts' first commit. Two were cut off, and three saved 15 steps. After a restore the two went on from nothing, and exited with 0.

**Cause.** The majority was one of the last commit's machines. A new store has none, and of two, each is a quorum with any other host.

**Fix.** If the last commit has fewer than three machines, and not all of them are here with it, the members must be most of the listed hosts (`why_no_sole_quorum`).

**Test.** `GroupsThatFollowOneRecordOfASiteShareAHostThatRemembers` in tests/unit/ledger/record/quorum_test.cc.

**Cost.** With `--etcd`, a job that has lost most of its listed hosts waits if it has yet to commit, or has shrunk to two and loses one of those.
