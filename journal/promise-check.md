# Checking the promises from outside

The simulator runs the workers' code, but not the launchers, etcd, threads, sockets or a real file
system. So `tests/promises` checks whole jobs of real processes. It was written from the promises
and the public headers, before reading any of the implementation.

## The design

Three parts that share only a format (`record.py`). The **client** is a program on the public API,
which records and judges nothing. The **checker** knows nothing of the faults. The **driver** knows
nothing of the data. So the first two also serve where faults come from elsewhere.

**What a record holds.** Each cell of an array is a stamp (epoch, generation, rank, serial) followed by
noise that depends on the stamp and the place. A read is noted as a range and a digest of its stamps,
so a scan of megabytes is one line. The checker keeps one stamp for each cell, replays each worker's
attempt on top of the last commit, and undoes it. Workers write at random places, so overlaps come by
themselves: every pair of grants must be disjoint, and every refusal must be owed to a grant.

The other way would be a fixed plan of writes, from which each worker computes what it should read.
It needs no record, but can't have real races for claims, and trusts the worker to know which attempt
committed. It was not built.

Records are text, one `write` call to a line, which SIGKILL can't lose. With `--detail 0 --operations
8`, 32 workers left 140 bytes for each worker and epoch after xz. That was before the crowd (below),
which adds about 25 lines for each thread and epoch.

**Clocks.** Epochs and generations order everything, except for one question: did a checkout begin
after its epoch was over? Its time is taken before the call and the commit's after it, so a breach is
never a guess. `--skew-ms` allows for other hosts' clocks.

**Disks.** SIGKILL leaves the page cache alone, so it can't show a missing `fsync`. With `--own-disks`
each host has ext4 on a loop device. Shutting that down without flushing its journal is a power loss,
and freezing it is a disk that hangs.

## What it found

The first 512 faults, of 32 kinds, broke nothing. The breaches came with meaner kinds and longer
runs, and all were in the launchers, which the simulator doesn't run.

1. **An old copy of a member of etcd voted.** On three hosts: C is cut off, A and B commit, B's folder
   is restored from before that, and A is paused. B and C were a majority, and did saved epochs again
   without a word. Nothing *in* B's files can show this: to B and C it looks like a power loss after
   which A did not return. Waiting for all members after every restart would be safe, but then that
   power loss needs an operator. Instead a member now notes the inode and birth time of its folder,
   which no copy shares. A copy stays down until the keeper replaces it, unless all voters answer and
   most are copies: that is a store that was moved. For a volume rolled back in place, see
   [old-disks.md](old-disks.md).
2. **Three machines committed with a ledger of two.** A host whose disk hung just as it was made a
   learner was barred for five minutes, and with no spare left, commits stopped waiting for slack. The
   host came back; the next cut ended one job, and the next wipe lost another's ledger for good. Now
   only a host that answers is barred, and only for as long as its launcher lives.
3. **A keeper woke from a pause and removed a healthy member**, while another was down, which left no
   quorum for good. As far as the logs show, its probe had timed out across its own pause, and that
   counted as ten seconds of silence. Silence now counts from the end of the first failed probe, and
   nobody is removed unless those that answer would still be a quorum. Only the second rule has a test
   that failed before; the race itself came once in some twenty tries.
   A later run of the same fault, at a load of 60, lost the quorum again, and left no logs. Reading
   showed a second way: a keeper hears that B is well, is paused while it waits for A, and wakes to
   remove A when B has died and A is back. A test of that order lost the ledger in 3 runs of 3. The
   keeper now asks the healthy members again just before it removes a voter. That leaves a gap of
   milliseconds, where it was most of a round.
4. **A launcher found its own port in use**, twice in a few hundred starts. It probed the port with a
   socket that the loop's thread was watching, and `epoll_wait` can keep a closed socket listening for
   a moment. On its own that failed 3,323 of 200,000 times, and never with a socket nobody watches.
   The probe itself answered an earlier find: a launcher restarted at once met its dying etcd's port.
5. **The compiler.** Removing two unrelated lines for the second fix made every new ledger stay at one
   member. The same source worked with `-O1`, with a line of logging, or with any one of
   `-fno-tree-vectorize`, `-fno-tree-sra`, `-fno-tree-pre` and `-fno-thread-jumps`, but not with
   `-fno-strict-aliasing`. `src/` is now built without the vectorizer. It is a bug of GCC 12.2, and no
   undefined behaviour of ours: with the vectorizer and `-fchecking`, the compiler rejects its own work on
   `Keeper::find_spares` of f58a439 ("definition in block 119 does not dominate use in block 2"). It
   had packed the two ends of a vector into one register at the top of the coroutine, before loading
   them. A loop that a coroutine resumes into has two entries, and GCC's bug 111387 is about this
   vectorizer in such loops; we have not checked that its fix cures our case.

## Repeating it on the last commits

The same twelve jobs were run three times, with the same seeds. No answer was ever wrong, but the
first two rounds each found a moment in which three machines committed on a ledger of two members.
It lasted under a second, and the driver strikes again within 0.2 s of a job's being whole.

| Commit | Jobs that failed | What happened | Fix |
|---|---|---|---|
| 17745d5 | seeds 1007, 2001 | A host whose disk had hung came back without a member. Its workers committed before the keeper had noticed it. A wipe then lost the ledger for good, and a cut ended the other job. | bb4fcf7: the bulletin says that a host is wanted, and such a host starts its workers only once it no longer does |
| 42d91c4 | seed 2001 | A paused host woke. Its launcher answered first, so the keeper took it for a spare and removed its member. The root committed five epochs on its cached word that there was slack, and a cut ended the job. | 2c8e3b7: silence counts only from when there is a spare, and slack for want of a host is not cached |
| 2c8e3b7 | none | 528 faults | |

Each fix has a test that failed before it, except for the caching. All three of these jobs, and the
second find above, were leaving one state: three hosts, of which one is away, so that commits must go on
without slack. That is where we would look next. A seed fixes the faults but not their timing, so one
clean round says little about a race.

Listing the promises afresh showed some that nothing checked. Four got tests, and held: writing a block
with no sound copy again, a damaged `shape.json` or `ledger.json`, resuming an export, and power losses
on one host. That last script was wrong at first. It shut the disk down under running workers, which
rightly said `DataUnavailable`. Now it stops them first, and excuses no error. With the ledger's `fsync`s
taken out, it fails.

## After compression, relays and loans

The work on speed changed the disk format, the ledger's format, claims, the cache and the way of hot
blocks. An independent check began by asking whether the client reaches any of that. Mostly it could not:
its cells were pure noise, its writes never kept a stride, it never called `get_scattered`, its `for_each`
had nothing to steal, a stampede needs more than its 14 workers, and no fault took a host's memory.
So it would have passed whatever those parts did.

The old load and faults are unchanged. Beside them there are now:

- **A crowd** (`client/crowd.h`), on an array whose cells have 4 to 32 bits of noise in each word,
  depending on the write. All workers read the same blocks while some change them, take turns along one
  stretch while some stray, and gather pieces that touch or overlap.
- **Chores:** a second `for_each`, over which one worker dawdles.
- **Five faults:** reboots of a machine, the quorum or everything, and a snapshot restored in place,
  with a reboot or without.
- **Counters in the verdict,** so that a run says what it reached.
- **`main_job_storm.py`,** which strikes the main job at random moments, and not once in each stage.

Four bugs were planted in the new parts, and each was seen within six faults: a borrower that hides what
it drew (overlaps), a gather that ignores its own writes and a relay that passes on its own (wrong reads),
and a member that votes though it was put back (epochs done twice).

No answer was ever wrong. But jobs stopped, for four reasons:

| Commit | Faults on real processes; seeds of the simulator | What failed | Why | Fix |
|---|---|---|---|---|
| up to 299d060 | 391; 10,000 | nothing | | |
| 0cd85cf | 776; 30,000 | seed 612034 hung | A claim waited for a sweep of its table. A record shrank, as when a loan ends, and so the sweep that would have woken it never ran. | The shrinking wakes it |
| | | seed 616396 hung | A miss waited for finished blocks to be flushed. A new write took them out of the queue, and they then waited for a burst. | That write wakes it |
| | | job 49002, on three hosts, lost its quorum | A member was killed, and the leader's host crashed within a second. The member was held back and never restarted. As far as we can tell, another job's launcher had removed its mark, not seeing its folder; that much is reproduced. | c50d7da: a launcher remembers its own mark, and leaves others' for a day |
| c50d7da | 621; 60,000 | jobs 51002 and 51008 lost a launcher | Started at once after a hung disk, it found its folder locked. We take that for its killed predecessor, still closing its files. | b0e0352: it waits five seconds for the lock |
| b0e0352 | 686; 30,000 | nothing | | |

Each fix has a test that failed before. That of the second is only the seed, which will lose its meaning
when the workers change. The jobs were repeated with the seeds that had failed. Both hangs were lost
wake-ups that came once in 30,000 seeds, and the 2,000 of `make test` would hardly find another: **after a
change to who waits for whom, run the long campaign.** They were found by listing the source line of
every `Signal::wait` still pending at the standstill.

One storm at c50d7da, on 20 workers, has no result. At a load of over 100 it was in its fourth step of
six when a limit of ten minutes ended it. The same seed ended well at b0e0352.

**Were any tests eased?** Every removed or altered line of the existing tests was read. Three cases had
been replaced by newer ones instead of joined by them, and are back: plain blocks in two tests on real
files, and uniform points in a leaf. The simulator's bytes are now half compressible and its workload has
strides, so its seeds play differently; all 18 planted bugs are still caught. One of them, no wait for stale
leases, is now caught only by its directed test, and one more, the lease from its receipt, by a seed too.
`ARequestFromTheNextEpochIsHeld` gained a claim, since one seed no longer sent the request. It still fails
when such requests are answered.

## The first soak

[soak.md](soak.md) has the full ones. This one ran for 105 minutes instead of the two hours planned, on tmpfs, and at 94258f2, before all of the fixes
above: four hosts, 35,346 commits and 21 faults, without a breach. The mark was 10% of growth.

| | Minute 20 | End |
|---|---|---|
| A worker's memory, MiB; its descriptors | 25.9; 35 | 25.9; 35 |
| A launcher's | 18.0; 27 | 18.0; 27 |
| A member of etcd's | 70.4; 38 | **80.9**; 38 |
| Etcd's database, MiB | 0.1 | 0.1 |
| The stores, MiB | 109.8 | 108.8 |
| A sync, ms, on a host whose other load varied | 12.5 | 6.0 |

Etcd's memory misses it, by growing 15%. Most of that came between minutes 55 and 75, and it stayed at 79
to 81 MiB afterwards. The reason was found later:
[recovery-at-scale.md](recovery-at-scale.md#etcds-memory-in-the-soak).

## Can it fail?

`test_checker.py` doctors an honest record in a way for each promise. The sixteen bugs of
`tests/sim/planted` were also each run through one job of about ten faults:

| Planted bug | Seen as |
|---|---|
| missed-invalidation, no-fence-on-epoch, zeros-for-not-here, commit-before-repair | wrong reads |
| no-lease-check | reads 248 to 615 ms after their epoch was over, in 4 of 5 pauses |
| no-wait-for-stale-leases | a read 699 ms late, with a failure timeout of 10 s; nothing with 2 s |
| slot-freed-at-prepare, no-fsync-of-blocks | blocks without a sound copy |
| both-copies-on-one-machine, recall-overtakes-claim | a job that stops committing |
| lease-from-receipt, no-fence-on-commit, no-fence-on-generation, prepare-dropped-before-view-change, no-fsync-of-manifest, no-fsync-before-seal | **not caught** |

The last six need a fault within a very short window, or a disk whose own cache forgets. Real
processes rarely give the first, and a loop device never gives the second: they are the simulator's.

## Wrong guesses

- no-lease-check went unseen in nine pauses. The patch's `Time::max()` overflows in the real gate and
  closes it, so hits took the slow path, which checks. The table is for a lease made an hour longer.
- A cut never showed no-wait-for-stale-leases: by the time silence is noticed, the lease is over. That
  led to the fault `seem_dead_amid_hits`, which resets the others' connections and tells the victim
  nothing.
- An empty `shape.json` after a power loss looked like a missing `fsync`. It was the driver's own: it
  had restored a backup and not synced it. The driver also mounted a failed disk again before the
  kernel had let go of it, and once picked three members of etcd while one was being restarted.
- A worker that is restarted on a dead disk ends with a `UsageError` that names the folder and the I/O
  error, and the job goes on. The checker at first called that a breach; that one fault now expects it.
