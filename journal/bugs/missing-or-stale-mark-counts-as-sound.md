# A worker's folder counted as sound if its mark was missing or stale

**How it showed.** Three hosts ran their workers with a `/dev/shm` of their own. B was out, and A and C saved three phases. A's folder `worker-0` was put back, and C was late.
A and B opened the store at B's old commit.

**Found by** an independent check of [an earlier mend](host-is-marked-before-it-has-an-epoch.md), by reading and then on real processes.

**Cause.** The launcher took a disk for sound unless it was behind an epoch in memory. That epoch could be missing or too low in five ways, of which the first was run:

- The worker wrote it to another `/dev/shm`, so the launcher found none, or that of an earlier job.
- The write failed, or the file was removed.
- A worker that had been paused wrote its old epoch over its neighbour's.
- It was written when the host's own sync returned. Other hosts' syncs may have returned on this host's word before that.
- It left out prepares, on which the rules for opening rely too.

**Fix.** Each worker has a `PositionMark`, which only goes forward, and is written after each prepare or record of a commit, before another worker can hear of that. Only the launcher creates it,
and a disk without one is not marked. A worker that can't find its mark leaves a note in the host's folder before it starts, and no mark counts beside that note.

**Test.** `a_workers_files_are_put_back_without_the_rest_of_its_host` in tests/cluster/test_opening.py, and `MARK_WRITTEN_AFTER_THE_SYNC` in tests/model/opening.pml.
