# The simulator and the Spin models

The four promises are about what happens when a failure meets one particular step, and killing real
processes seldom hits that step. So `tests/sim/job` runs the real `Worker` (everything
below the public API's threads) on simulated seams, hundreds of workers in one thread, and a seed
replays exactly.

    build/tests/bin/simulate --seeds 2000     # what `make test` runs; prints the counts
    build/tests/bin/simulate --seed 17        # one seed, with its story
    tests/sim/planted/run.sh                  # plants each bug, and says what catches it

A seed is only a name for a run of one commit. Any change to the workers or the simulator gives it
another meaning, so each bug that a seed found became a directed test in `tests/sim/directed`, with one
exception noted below, and two in [promise-check.md](promise-check.md#after-compression-relays-and-loans).

## What is checked

| | How |
|---|---|
| Saved | At the instant of each commit's swap, every disk is copied, loses power, is opened by the real store and read. Each block must be right, and on two machines. |
| Snapshot | Every checkout, at its start and again at its release, against the model's commit plus that worker's writes. So are the catalogue, the reductions and the saved phases. |
| No silent overlap | Two granted claims never overlap. A refused one must overlap one that was granted in the end. |
| Rollback | An attempt that anyone saw abort never commits, and no checkout that begins after a later commit is answered. |
| No false abort | Runs without faults, or with only short pauses and delays, allow no error. In the others an accusation must name a machine that was struck. |
| The job finishes | Once the faults are over, a commit at least every 40 failure timeouts. If not, the disks are read: data must really be gone, from faults beyond the promise, and the programs must have been told. |

Three choices mattered.

- **Reading the disks at each commit**, and not waiting for a later crash to expose a missing copy. It
  catches a missing fsync in the first seed.
- **Aiming the faults.** A sync takes milliseconds and a recovery seconds, so random times fall into
  the waits. A wiretap lets a fault strike at a claim, a recall, each round, or between a swap and
  its reply.
- **Judging the cause of an abort.** This system turns a stall or a malformed message into an abort
  and a retry, which hides bugs from a check of the results alone. That is what found the sixth bug
  below, and what catches a missing fence on generations.

Not covered: the threads of `src/api` (its decisions about replay [are](simulating-the-replay.md)), TCP, etcd, the launchers, and a second job on one store. The
tests with real processes have those.

## Bugs that it found

None gave a wrong byte. All but the first were in who waits for whom.

| Seed, at commit | What happened | Fix |
|---|---|---|
| 2681, before cf182e9 | Giving a newcomer its share dropped the sound copy from the layout and kept one with a rotten block. No commit was possible ever again. | cf182e9: the copy that is given up stays a last resort until the commit |
| 6649 and 9207, 75078c8 | A partition left one member in the list, and it died. The others knocked for ever, since only members raised the generation. | 4625ed5: a roll call in the ledger. Pinging the members was rejected: a latecomer that is merely cut off from them would abort them again and again |
| 3467, 5618 and 11802, 75078c8 | A finished worker waited for ever to hand its last replies to a machine that had just died. No directed test. | 4625ed5: the wait is bounded |
| (seen while writing the simulator) | A latecomer that the job never admitted started a job of its own when that one ended. | dec3d1e |
| 53399, c95726e | Newcomers closed a list before the members had noticed the raise. Their launches were unknown, so that counted as a new job, and the live one was turned away. | b803d8d: a commit adopts the waiting launches, and strangers wait for an unfinished job's members |
| 84574, c95726e | A disk hung, and an abort left its requests holding all the transfer buffers. No later task reached the store to learn of the failure, so the worker stayed a member. | e6cc392: the store tells the worker itself |

Twice the check was wrong. It held an error that `recover` threw about a later generation against the
attempt before it (seed 11019, 75078c8). And simulated rot in a page that was not synced yet was healed
on the durable side only, so the audit saw a copy that no worker could read (fixed in 68c683e).

## 200,000 seeds

Two failed: 53399 and 84574, above. The run went on with each fix, so seeds 1 to 90,000 ran at c95726e,
the next 40,000 at ff01c14, and the last 70,000 at e6cc392. Faults that are never undone came after the
first part. A seed costs about 60 ms of CPU. There were 636,712 faults, 349,228 of them aimed at a step, and
997,414 audited commits, with up to 403 workers. 199,393 jobs finished, and 605 ended in
`DataUnavailable` after losses beyond the promise. 2,000 seeds also passed under ASan and UBSan, at 68c683e.

| Rare path | Times | Rare path | Times |
|---|---|---|---|
| aborts | 2,767,112 | requests_late | 2,115 |
| fenced | 116,318 | recalls_delayed | 339,758 |
| commits_learned_from_ledger | 566,867 | redelegations | 664,301 |
| prepares_dropped | 330,960 | tentative_waits | 451,614 |
| lease_waits | 117,793 | claims_withdrawn | 651,010 |
| lease_debts_paid | 145,760 | overlaps | 23,997,410 |
| snapshots_adopted | 172,037 | loads_restarted | 62,120 |
| extents_repaired | 284,875 | own_writes_read_back | 2,568,017 |
| seals_reused | 28,078 | hedges_won | 535,721 |
| spares_asked | 974 | relay_misses | 149,841 |
| healed_blocks | 29,715 | extents_moved | 349,905 |
| fetches_not_here | 727,026 | extents_released | 149,159 |
| exclusions | 31,755 | sim.checkouts_by_stale_workers | 3,242 |
| knocks | 317,367 | sim.checkouts_held_across_aborts | 116,963 |
| roll_calls_unanswered | 100 | sim.torn_writes | 1,687,651 |
| generations_blocked | 91,903 | sim.exits_for_disk | 63,611 |
| checkpoints | 1,902,683 | sim.out_of_disk_errors | 69,166 |
| requests_held | 2,327,617 | fault.that_stays | 9,754 |

### On the last code

Seeds 1,000,001 to 1,200,000 at 852d995 had one failure, 1154870. After a power loss everywhere, one host resumed
first and was then cut off from the ledger. The others resumed without it, took it for a remnant of the job that had died,
and retired it, so that it could never rejoin. No data was at risk. Launches that have resumed since the last commit are
now spared (20bbab0), and all 200,000 seeds passed there. The 60,000 of an earlier campaign had not shown it.

## Planted bugs

Each is a patch in `tests/sim/planted`. The seed is the first of 2,000 that failed, at 68c683e.

| Bug | Seed | What it said | Directed test |
|---|---|---|---|
| no fsync of blocks | 1 | a block is torn | many |
| no fsync of the manifest | 1 | not durable on two machines | many |
| no fsync before a seal | 3 | a block is torn | many |
| no lease check on hits | 584 | answered after the job had gone on | `AWorkerThatWakes…` |
| no wait for stale leases | 505 | the same | `ACommitWaitsForTheLease…` |
| a lease counted from its receipt | none | | `AWorkerThatWakes…` |
| no fence on the commit | 282 | a commit out of turn | `ACommitAndARaiseRace…`, added later |
| no fence on a request's generation | 156 | an abort that no fault explains | `ARequestOfAnAbortedTry…`, added later |
| no fence on a request's epoch | 1 | a wrong byte | `ARequestFromTheNextEpoch…`, and others |
| both copies on one machine | 6 | not durable on two machines | many |
| a missed invalidation | 5 | a wrong byte | `ClaimsRaceRecalls` |
| a slot freed before the commit | 1 | an assertion | many |
| a slot freed under the disk's hands | 1923 | a block is torn | `…UnderAnAbandonedWrite` |
| a commit before repair | 3 | wrong bytes on a disk | many |
| zeros for "not here" | 5 | a wrong byte | `WorkResumes…` |
| a prepared epoch dropped before the raise | none | | `ARestartedWorkerKeeps…` |
| a recall that overtakes a claim | 1 | a crash | `ClaimsRaceRecalls`, and others |

At first nothing caught the two with "none". The simulated network held back even the messages that
had arrived before a cut, so a grant could never lie in a stopped worker's socket; and the other needs
a commit to land between a restarted worker's first read and its raise. The directed tests for both
were written because of that. A *read* that is under way when its slot is reused can't be observed at
all, because the commit cancels the reader; it is the abandoned *write* that the slot's pin saves.

## The Spin models

`tests/model/commit.pml` has three machines, one extent, three generations, two commits, and one crash
with or without the disk; anyone may raise or stand still at any time. It holds in all 7.6 million
states. `lease.pml` has a root and a child in discrete time, with drift, and holds in 1.2 million. They
are apart because time multiplies the states of everything else. `check.sh` also plants nine bugs in the
first and five in the second, and fails unless the search finds each. Forgetting votes that can no longer
count took the first model from 26 million states and 56 s to 27 s.

The first version of the model failed, and rightly: a copy sealed for a repair that was then abandoned
gets no writes, and is stale after the next commit unless that drops it. The code calls these strays.
