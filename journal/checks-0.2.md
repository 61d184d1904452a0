# The check of version 0.2, after its changes were merged

Each change had been checked by itself. This check ran them together on real processes, by somebody who had written none of them.
The machine was shared: its load was 80 to 650 on 32 cores, so jobs made few commits, and no time here says anything about speed.
Every run is listed, also those that failed or were repeated.

**It found no lost commit and no wrong answer.** Two known faults still show: an added host is refused for a variable of its own, and the report misses a host with a slow link.

## At 1f9afae8

| What ran | Result |
|---|---|
| The outside promise check: 26 jobs, 107 faults, 923 commits, 240,565 reads | 25 jobs hold. `growing-one` does not finish, as at cf3b00f3: its added host is refused for its own variable. |
| The 14 cases of lost data and wrong answers | 12 hold, one is unfit, and `report-misses-the-slow-host` still shows. The cases of refusals and of slowness were not run. |
| The 131 scripts of earlier bugs | 128 hold, and three are unfit. |
| The old stores, which cf3b00f3 wrote | All 18 checks pass. |

The promise check's client needed one new line, since its threads now write through handles.
`growing-one` was run three more times, with the same seed and each of the documented remedies:

| Remedy | Result |
|---|---|
| `--run NAME` | 10 faults and 117 commits hold. The check's audit is then refused, as it should be: it has the run's name and other arguments. |
| `--may-differ` | A resume is refused, since the option replaces the list that the check gives in `EPOCHARRAY_MAY_DIFFER`. |
| One more name in `EPOCHARRAY_MAY_DIFFER` | Holds, with 10 faults and 92 commits. |

No unfit script hid a regression. A copy of each was adapted, and holds:

| Script | Why it is unfit | The copy |
|---|---|---|
| `item-with-a-thread-counts-twice` | Its thread contributes without a handle, which is now refused | Takes `phase.reductions()` |
| `verify-goes-out-of-step-after-a-slow-ledger` | It gives another `--dir` after the `--`, which is now refused | Leaves that out |
| `one-digit-in-a-json-file-stops-all-hosts` | It picks its victim by a file that was gone at cf3b00f3 already | Takes each of the three hosts in turn |
| The case `own-rule-ignores-box-and-mass` | The tutorial's lines, which it compiles, used a `radius` that they did not declare | Declares that. The tutorial does so now, and the case holds unchanged. |

In `report-misses-the-slow-host`, one of six hosts received at 100 Mbit/s, and took the job from 10 s to 25 s. The report gave it 0.3 s, and a sound host 1.0 s.
It counts how late a worker reaches a sync, and not what the sync then takes. That was not mended, and docs/operations.md now says so.

### The main job under faults

`bench job` with 3 million points, and one worker of two threads on each pretend host. Every run had the neighbours' digest 2f79172515413a10, which cf3b00f3 gives too.

| Hosts | Fault | Recoveries | Digest of the motion |
|---|---|---|---|
| 4 | None | 0 | 1d3d63891f3daa48 |
| 4 | A host and its disk are lost in the first step | 1 | the same |
| 4 | One is cut from etcd in the sort, and another is killed in the second step | 2 | the same |
| 3 | None | 0 | 079be86dc903af05 |
| 3 | The first host is killed in the second step | 1 | the same |

The motion's bits depend on the number of workers that a job begins with. They did at cf3b00f3 too.

### The pings of the ledger

A Python job ran short phases, with the default failure timeout. One host lost some of its reach of etcd. After that another was destroyed, and at the end every record was compared. All five jobs were right.

| Hosts | What that host lost | Commits that still counted on it |
|---|---|---|
| 4; 4; 6 | The clients' port; both ports; both ports | 8; 19; 7, all within the 0.5 s that the guarantees allow. The job went on without it after 27 s. |
| 5 | The peers' port, or its own member was paused | All, and rightly: it reached the other members, and took part in the next view change. |

Not tried: members that answer pings but serve no reads, and a site's etcd.

### Read, with no finding

- **The shared catalogue.** No pointer into one is kept across a change or a `co_await`: `ArrayShape` and `Accumulations::begin` take copies.
- **The scrubber's postponed reads.** A read that an attempt's end cancels stays in the queue, and a block whose extent has gone is passed over.
  The longer `KeepsToItsRateForEachMachine` has the same slack in seconds, 2 below and 1 above.

## Again, after later changes

The promise check had new seeds, and the third remedy for `growing-one`.

| Commit | What had changed | What ran | Result |
|---|---|---|---|
| 084bf90b | Gravity's kernels, resumed outputs, which machines are excluded | The promise check: 26 jobs, 172 faults, 2,719 commits, 602,760 reads | No breach |
| | | The old stores; the 31 scripts of files, searches and gravity | All hold |
| 0a8b91ec | Huge pages, the I/O threads' share of the work, searches beside a stopped run | The promise check: 26 jobs, 139 faults, 3,238 commits, 574,094 reads | No breach |
| | | The old stores; the 59 scripts of saved data, runs and the library | All hold, but for the unfit `item-with-a-thread-counts-twice` |
| | | The main job on four hosts: clean, and with each of the faults above | The same neighbours as before, and one motion, f5ea851b111bc5d2 |
| bdf83804 | The order of weak points | The old stores; the main job on four hosts, clean and with a host lost | All hold, with those same digests |

## Fault tests that other checks had changed

All pass at 2e491e03. Where a guard is named, it was taken out, and the test then failed.

| Test | Verdict |
|---|---|
| `TheHelperOfAnItemThatMustEndCountsNothing` | As strict: the refusal in `SaveGate::note_helper` |
| `AThreadThatTakesTheRetrysItemsDoesNoOldWork`, `task_that_writes_for_as_long_as_it_can` | Stricter: the check of a handle's attempt |
| `TakingAnItemNamesNoAttempt` | Stricter: the refusal of a thread without a handle |
| `WhatAThreadContributesDuringASyncCountsOrIsRefused` | As strict as before. But it compared only totals, so a contribution could have slipped into the next epoch. It now compares each sync. Two guards cover each other, and it fails only without both. |
| `nothing_is_given_up_while_a_listed_host_is_late` | Stricter, by reading: it adds hosts, and names one of two that are absent. Only one launcher must now give the cause, but all must fail and print no result. |
| `two_hosts_are_gone_for_good` | Stricter, by reading: it also requires the refusal without `--gone`. |
| The Python tests of exits | As strict, by reading. The case of cf3b00f3 is back, and the others add a thread that polls. |

## The mends of the last three checks

Another independent check read them at 9afdab5a, and tried its guesses on real processes. **Two lost saved phases.** No random job found either. Its own four mends have had no further check.

| Mend | Finding |
|---|---|
| `mark_epoch` | [Lost phases after a reboot](bugs/host-is-marked-before-it-has-an-epoch.md). Mended. By reading, a missing epoch still passes, as with workers that have their own /dev/shm. |
| `can_be_found` | [A lost phase, if an added host lists itself](bugs/added-host-that-lists-itself-replaces-another.md). Mended. |
| `remembers_opening`; the second request to a site's etcd; the remake before a loop's `save` | None by reading, and their tests pass. |
| A failed making of a derived array | No wrong read in 16 runs, 15 of them with a kill or a resume. But 14 of those ended in a `UsageError`: a replay can't pass a `derive` whose error the program had caught. Left. |
| `may_have_its_name` | [A file without its last zeros was taken](bugs/output-without-its-last-zeros-is-taken.md). Mended. Six other kinds of damage were refused. |

| What ran | At 9afdab5a | With the four mends |
|---|---|---|
| The outside promise check, on 2 to 12 hosts | 14 jobs, 79 faults, 2,140 commits: no breach | 4 jobs, 18 faults, 386 commits: no breach |
| The 14 cases of lost data and wrong answers | 12 hold, and `report-misses-the-slow-host` still shows. One did not compile, for [a header that is not installed](bugs/installed-tree-header-needs-a-private-one.md). | That one holds. |
| The old stores | 18 of 18 | 18 of 18 |
| The launchers' simulator | Not run | 420 seeds pass |

| Changed test | Verdict |
|---|---|
| `ADerivedArrayLosesAnOwner` | As strict: the same assertions, and the second machine still dies in the first remake. A new test has the loss within a loop. |
| `ARecipeMayUseOnlyItsOwnArrays` | As strict for the new rule: a read of the failed array is refused by name. It does not try a failure inside a loop. |
| `ItsThreadTakesNoSignals` | Stricter, by reading: it now always asks the I/O thread. |
| `pinned-frames-kept.patch` | It plants the same bug, and applies. The simulator was not run on it. |

## An independent check of few confirmers, and of the mends to runs

At 360671f7, on an overloaded host. It found no lost commit and no wrong read.

| What ran | Result |
|---|---|
| 7 jobs on 5 to 12 hosts, seeds 7100 to 7106: 145 faults, 2,129 commits, 424,435 reads | 5 finished. **Two made no commit for 100 s, and we don't know why** |
| 5,000 seeds of the workers' simulator, and 200 losses of the power, the ledger and a confirmer's rack | Passed |
| The old stores | 18 of 18 |
| The 32 cases | 29 hold. The three with a sick host kept 0.44 to 0.56 of the pace, for a mark of 0.7, and were not repeated on a quiet host |
| The 131 scripts of earlier bugs | 125 hold. One meets a documented refusal, and five gave no verdict |

In one stall, a rack of three was lost during a drain, and two hosts gave up the ledger while two others kept waiting for it. In the other, a job rolled back again and again while one host was cut off and another kept crashing.
With racks of one, one and three hosts, as few as two disks had recorded a commit, where docs/guarantees.md says three. Nothing was lost there.
