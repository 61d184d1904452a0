# A mark in another /dev/shm vouched for a disk that was put back

**Found by** an independent check of [an earlier fix](missing-or-stale-mark-counts-as-sound.md), by reading and then on real processes.

**How it showed.** Three hosts ran a job, and a snapshot was taken of a's disk. In the next job a's launcher had a `/dev/shm` of its own, as under Slurm's `job_container`. Host b dropped out, and a went on with c.
Then a's disk was put back, and a and b were started as at first. They opened the store at b's old commit.

**Cause.** A launcher that finds no mark erases the old one, but only in the memory that it can see. The first job's mark still matched the snapshot.

**Fix.** Nothing on that host can tell, so the others do. Each mark has a random *series*, which a launcher changes when it finds no match. The ledger, every disk's copy of it and every promise name each host's series,
and an opening counts only a mark of the latest one. Nor does it count the mark of a disk that lacks a commit of its own host.

**Other ways.** A host whose mark is lost without a reboot could stay unmarked. But then a job of three hosts in such containers would not outlast a loss.

**Test.** `a_mark_does_not_count_once_its_host_has_had_another` in tests/cluster/test_opening.py, in which b has the news from a commit, from a ledger, or only from its promise.

**Cost.** Five bytes for each worker in the ledger's record.
