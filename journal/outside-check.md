# A check from the documents alone

**Problem.** The first check of the promises ([promise-check.md](promise-check.md)) had come back clean. But it had grown up
with the code: each of its faults had been passed, and each of its workloads was one that we had thought of.

So two people who saw only the documents, the public headers and an installed build wrote new ones
([tests/outside](../tests/outside/README.md)). One took the array under faults, and the other everything that an
astrophysicist touches. The price is a second client, driver and judge to keep. Sharing ours would have shared our blind spots.

## The array

No read was ever wrong or stale, and no overlap was granted. All that it found was around the protocol:

| What it did | What happened | Now |
|---|---|---|
| Linked a program against the installed library | `Array<T>::read` did not link. Our own programs had other ways to that symbol. | Exported, and tested |
| Cut one of three hosts from etcd alone, healed that, and wiped another | **The store was lost.** The first host had been barred from the ledger for five minutes. | It is tried at once ([ledger.md](ledger.md)), and a ledger can be [rebuilt](rebuilding-the-ledger.md) |
| Flooded etcd's peer port, and stopped | Its members never took a peer again, and **later wipes lost the store** | Launchers restart them |
| Flooded etcd's ports, and went on | The job stalls at its next recovery | **Not mended.** It would take a proxy in front of etcd. |
| Cut the power in a job's first second | `--resume` failed in 9 starts of 44 | A keeper's round no longer outlives its draft |
| Dropped only large packets, or only new connections | Healthy hosts were blamed, for up to 150 s | 7 to 38 s ([partial-cuts.md](partial-cuts.md)) |
| Failed a launcher's disk | It died of an uncaught exception | Mended |

## The tools

Here there were **wrong answers with exit code 0**, which reading the code had not found.

| | Found |
|---|---|
| Gravity | Forces off by up to 600% on distant clumps, rings and softened copies ([gravity-errors.md](gravity-errors.md)) |
| Files | A CSV without names lost its first row; ids in ASCII FITS tables were rounded; an output could replace its input |
| Python | A second `share` dropped the first one's items; `uint64` was reduced as signed; a NaN won or lost by rank; a forked child hung |
| Resuming | `--resume` said that it had written a file which was gone |
| Disks | A full file system could not be opened to drop an array; a corrupt last block could not be written again |
| Our advice | "Empty that host's folder" erases a store on one host; "drop an array, then resume" could not be followed |

`knn` was exact in all of some 370 hostile and random runs, and 274 jobs under random faults matched their clean runs.

## Wrong guesses

- **That the protocol was where the risk lay.** It has a simulator, models and two checks, and held. The wrong answers were in
  float32 arithmetic and in parsers, whose tests used inputs that their authors had imagined.
- **That documenting a limit settles it.** We wrote that a flood stalls a job "for as long as it is held". The check tried
  that sentence, and it was false in a way that lost stores.
- **That a fix with a test is finished.** Several of the fixes above were incomplete, as a review or the check's next round showed.

## Where the check was changed

A check that follows the documents gets easier whenever they promise less. An independent review of the five changes that
their authors made after failures found three of them, or parts of them, to be corrections: replays against the check's own open etcd, a snapshot
without its header, and a status asked for before its first second. These are not:

- The flood of etcd required recovery only once it ended. Since 2f6e97e the job must commit during it again.
- After a cut from etcd, the check waited before its next fault: 15 s, and then 5. That wait is gone again (see below).
- An HDF5 file with the lzf filter is now expected to be refused, where "any filter" had been promised.

One failure stays unexplained. `test_a_leader_that_returns_after_it_was_replaced_gives_up_its_member[pause]` failed once, at a load of
about 100, and its message was not kept. 176 repeats passed, most of them on crowded cores.

## The second round: aimed faults

**Problem.** The random jobs were clean, and yet a few faults by hand lost saved data and showed wrong bytes. The check had
three blind spots. Its damage to files was always followed by a wipe of *that* host, so it never asked whether the damaged disk
still counted as a copy. Its client filled and released every write. And no fault went beyond what the documents then promised.

So the new faults are aimed, each at one weakness, and most are followed by the loss of a second machine. They run in short
jobs of their own, because a job that is stuck hides every later fault. The random jobs keep their seeds and their order of faults.

### That the new checks can fail

They were run on 973ad02, with a client that makes none of the new calls, and with 45 s of patience in place of 150.

| On 973ad02 | Result |
|---|---|
| 12 accidents to live folders, 4 returns without blocks, 2 kinds of silent damage, 2 with one host's reads failing | Each lost data or left the job stuck |
| 8 faults that need a reopening; an export from a lone host | Each was refused. The later faults around a reopening were not run, since they would stop at the same place. |
| Late programs | 108 breaches, among them commits on one machine |
| The client with reads beside writes, and cancelled and unwound writes | 1,661 breaches in one job of 12 s |
| 286 new cases in `tools/`, of which 285 were run | 229 failed. Some of those only lack a new option. |
| Late launchers; reads that fail everywhere; every `--dir` renamed and put back; a wipe as a cut from etcd heals | **No breach.** They only guard against regressions. The last took `--rebuild-ledger` in two jobs of three. |

### What else it found

| What it did | What happened | Mended in |
|---|---|---|
| Reopened a two-host store without its paused host, which had the only member of etcd, and woke that | **Stale answers.** The host renewed its lease from its own old ledger, and served cache hits until 2.2 s after the new sync had returned. | b8ec2b8 |
| Froze one host's file system, as the random jobs always did | **The job stood still** for all 150 s, in three jobs of five. The new scrubber's reads kept the disk's watchdog quiet. | 7662393 |
| Deleted a live store's lock files, and started a second job on it | The second job was not refused, and hung for over two minutes. No data was lost, so the case passes on 973ad02 too. | 34d7b2a |
| Killed a host's only worker after the last barrier | Its launcher exited with 137, although the job had succeeded. | 398e106 |
| Removed a store's ledger and manifests | It was taken for new, and its block file was overwritten. | 3f1ff9b |
| Gave lengths in `mpc` | They were read as Mpc, so G was off by 10^9. | 4996977 |
| Pressed Ctrl-C while `ea.nbody` had called back into Python | The job did not end. | b3745e7 |

At dd49715, `tests/outside/check` then found no breach. The fourth round, below, has the latest figures.
The short form in `make test` took 34 s on 32 shared cores, and 121 s on two.

One weakness remained then, which the fourth round no longer met. If one of three hosts was cut off from etcd, and another lost its disk as that cut healed,
the job stopped until an operator ran `--rebuild-ledger`. That happened in all four tries, and no data was lost. The check accepts the operator's help
there, and after the loss of a live `--dir` on three hosts, where it was never needed.

### Wrong guesses

- **That a fault tests the scrubber if it damages blocks and waits.** The first version passed on 973ad02, which has no scrubber: in 20 s
  the workload had read or rewritten every block. The client now leaves its large array alone meanwhile. Damage to manifests passed there
  too, even then, so that case moved to an idle job in `tools/`.
- **That the old random faults had nothing more to tell.** They found the regression with hung disks, which no aimed fault was looking for.
- **That a bait which any host may take is aim enough.** The stale answers showed in one job by luck. With the bait for the host of etcd's
  member, and a cut, they showed at the first try.

## The third round: records in any order, shared caches, and the new launchers

A third person, again with the documents alone, extended the client and the judge by `scatter`, `gather` and `accumulate`, and aimed new faults at
what had just been built. The judge's table now also shows the workers' counters, since a check of shared caches is worth nothing if no worker reads another's.

| What it did | What happened | Now |
|---|---|---|
| Linked a program that accumulates against the installed library | It did not link: the two classes were not exported. The first round had found the same of `Array<T>::read`. | Mended in 5ce11ec |
| Killed and restarted one launcher of three, while a second host was down | **The job stood still** for all 150 s. The new state machine held that member back, as it does after a reboot. The old launchers passed. | Mended in 2dbf36a |

Nothing gave a wrong answer: not misuse of the new calls, not records of 1 to 60,001 bytes in arrays of up to 9 billion, not workers that are each
process 1 of a container, and not any row of `knn` or `nbody` after a lost machine.

One older case was wrong, and was replaced. It expected a reopening to be refused without two machines of three. But backups are placed at random, and in
3 stores of 48 the third machine had a copy of everything, so that the reopening rightly succeeded, with the right data. The case now makes sure that this machine lacks a part.

### Three programs of other kinds

They are in [tools/programs](../tests/outside/tools/programs), were written from the Python page, and were right at the first try. These are single
runs of e1d980f, with 4 workers and stores in memory, on a machine that was busy with other work. So they show cliffs, and not speeds.

| Program | Size | Caches of 8 MiB | Caches of 256 MiB |
|---|---|---|---|
| Connected components: `gather`, and a minimum | 0.5 and 5 million nodes | 9 and 116 CPU s | 60 CPU s for the larger |
| Cloud in cell: a sum, and `gather` | 0.4 and 4 million particles | 1.2 and 19 s | 6.5 s for the larger |
| Transposition by `scatter` | 10 and 36 million numbers | 0.4 and 8.2 s | 0.8 s for the smaller |
| The same by `gather` | | 1.9 and **53 s** | 0.5 s for the smaller |

The transposition meets a cliff. `phase.share(x)` deals out one block at a time, here one row, so each call wants one or two records of every block of an
array that is far beyond the caches. We guessed that larger calls would mend it. With 256 rows a call the scatter took 2.4 s, but the gather still 46 s:
a large gather was cut into slices in the order given, and each slice read every block again. One call took 52,009 reads, and 2,281 with its indices sorted.

A sum is also slow beyond the caches: five workers that each added to 4 million records in random order took over 30 s with caches of
2 MiB, and 2.2 s for a tenth of the records.

## The fourth round: passes saved by time, loops, and the searches

A fourth person added a workload of `Job::loop` and `Job::for_each` with a judge of its own, gave the first workload `place` and small prefetches,
and ran `fof`, `pairs`, `match`, saved trees and `nbody` with a fault every few commits. The additions can fail: with
`prefetched-part-hides-a-write` and `loop-saved-with-old-catalogue` of `tests/sim/planted`, two short jobs showed 32 and 175 breaches.

| What it did | What happened | Now |
|---|---|---|
| Let an item write through a thread of its own, and killed its worker | **The write counted twice.** Only the item's own thread was watched, so the item was suspended and its write saved. This case came from reading the code. | Mended in 289cee6 |
| Killed a job during a recovery, and began another without `--resume`, with one worker late | **It printed the dead job's answer, and exited with 0.** That worker's predecessor had left a notice for the recovery. The newcomers took it for a sign of life, joined the dead run, and skipped its phases. | Mended in 73ffe3f |
| Let two Python workers write the same record | Once, the last line was another worker's quotation of the cause, without the name `Overlap`. | Mended in ff2b585 |
| Paused two members of five, a second after a new store's first commit | **The job stood still** while they were paused. A learner had failed to start for 10 s on a crowded machine, so there were not yet five voters. | Mended later ([launchers-state-machine.md](launchers-state-machine.md#four-hosts-and-a-ledger-that-is-still-growing)) |

The second showed by luck, as an `export` that found no array in one of 455 old cases. Its warning of different builds gave it away, since
the notice was a Python worker's. Now a worker that neither belongs to the ledger's job nor resumes it ignores that job's notices. If the job is
alive, one of its own workers closes the list. Probing the notice's address would not do, since the next job uses the same ports.

Two of the new cases were wrong at first. One lost a second disk with no commit since the first, which is more than is promised. It now looks whether there
was one, and a further case wipes a disk at each of a job's last five commits. The other ran `--rebuild-ledger` on a host that was not listed, which is rightly refused.
In a second run of `tools/`, at 7bc5b7c, 486 cases passed, and one failed since its job ended before a second fault could strike. Storms now hold the job still
while they wait for the moments of the first two, and all 30 cases of that file then passed.

At 9e72297 the whole check then found no breach: 65 jobs with 667 faults of 116 kinds, 7,452 commits and 2,666 saves of passes, 6.2 million reads and
7.1 million ranges written. Its workers placed 97,559 extents and prefetched 648,643 parts of blocks. All 487 cases of `tools/` passed.
[docs/guarantees.md](../docs/guarantees.md#how-each-promise-was-checked) has the other figures. It was run once, and took 14 minutes on 16 cores.

### Fault tests that their authors had changed

| Change | Verdict |
|---|---|
| c6a76fb let the job end cleanly between an accident to a live folder and the second loss | Weaker, since the end could make up for a missing copy. The kill is back, and passed 33 times of 33. |
| d1884a7 moved a pause with a loss from four hosts to five | Weaker, as the system was. Both are mended ([launchers-state-machine.md](launchers-state-machine.md)), and `pause_a_member_and_lose_another` accepts no operator. |
| e207f85 strikes the searches earlier and more often | As strict. Its one wipe comes earlier, and `test_storms.py` has later ones. |
| 139dc88 spares a block file's labels; 8d9c25a holds back the rest of a TCP message in another way; 2f6e97e copies folders with `cp`; 679683a | As strict: they provoke the same, and assert the same. |
| a9005f2 to 462b920, for the new launchers: a crash while the ledger is made, late and wiped hosts, a cut from etcd | As strict, or stricter. |

## A mend that could end a live job

A second review repeated the full check at 5789b84, with no breach, and then aimed at 73ffe3f. A launcher that was restarted without
`--resume`, and with a `--start-timeout` shorter than the job's own wait for its members, ignored the notices of the live workers and closed the
list alone. The others ended with `Fenced`. An outsider now waits for the job's own window and two failure timeouts first. Both of the reviewer's
cases on five hosts then finish. `Membership.ALauncherThatIsRestartedWithAShortStartTimeoutDoesNotEndALiveJob` in the simulator fails without that wait, which
is now part of `registration_window`. The review also found that eef729c took the jitter from a storm's first two strikes. It is back: until those
have struck, the job runs in slices of 10 ms, and then for the random time.

## Two later failures of the check itself

**Two members paused after a loss and a join.** `aimed-joins` at first lost a host of five, added one, and paused two members right after the newcomer's first commit.
The job stood still. A second reader judged that this asked for more than is promised. A lost member counts as one of the two until it is replaced, and
`fault_tolerance` lets a commit pass during a replacement on purpose, even a newcomer's first. The job now runs without the earlier loss.

**A disk that failed again after its reboot.** `aimed-blocks-three` once got `EIO` in its own driver. If anything holds an unmounted file system for a moment longer, `mount -o loop`
reuses its loop device, and gets the old file system, which the driver had shut down. A second mount namespace reproduces this. We did not see what held it in that run.
A power loss now ends only when the loop device is free, as in the inside check.
