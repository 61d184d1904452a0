# An independent check of the shorter sync, early suspicion and drains

The question was where the changes since 24c037ee lose a commit, give a stale read, hang, or end a job that cf3b00f3 would have finished.
No run lost a commit, or gave a wrong or stale read. Five bugs are mended. The first could lose commits, and the others hung or ended a job.

| Bug | Found by |
|---|---|
| [An opening could ignore a drained host that had rejoined](bugs/opening-ignored-a-host-that-had-rejoined.md) | Reading |
| [A job waited for the members of etcd on drained hosts](bugs/job-waited-for-drained-hosts-members.md) | Faults on real processes |
| [`--rejoin` was forgotten with the ledger](bugs/rejoin-was-forgotten-with-the-ledger.md) | Reading |
| [A short pause filled the disks](bugs/false-alarm-filled-the-disks.md) | Reading |
| [A killed script was restarted for ever](bugs/script-killed-for-its-memory-was-restarted-for-ever.md) | Reading. Its author had noted it as a limit. |

## What was run

A client recorded all that it sent and got back, on hosts with a network namespace and an ext4 disk each, and a judge compared that with a model of every byte.
The driver is not in this repository. Unlike earlier checks, most jobs had no `--failure-timeout`, since that option turns early suspicion and short leases off.
The machine had a load of 70 to 250 on 32 cores, so the limits had often grown beyond their least values.

| Check | Result |
|---|---|
| 62 recorded jobs, from d16ff756 to 21225926: 861 faults, 11,999 commits, 2.1 million reads, up to 260 workers | No wrong byte. Five jobs did not finish: see below. |
| Of those faults: 78 power losses as a sync returned, mostly with a disk wiped; hosts that woke amid cache hits; wrappers killed above a paused program; 11 sick hosts taken out, each with a second fault | No breach |
| 209 hosts drained, up to all but two at once, and switched off as soon as `drain` had ended. Crashes, wipes and power losses came during the drain and right after it. | The second bug |
| 6 more jobs after the last mend, at b089c1b2: 69 faults and 61 drains. All five voters left at once, and a rack was wiped during nine drains. | No breach |
| `nbody` with a snapshot at each step, in three formats and once with checkpoints, under 41 drains | Every snapshot equals that of a run without drains |
| tests/outside: 8 aimed jobs for live folders, missing blocks and the ledger | No breach |
| tests/promises/power_losses.py: 60 losses on one host | No breach |
| `simulate`, 1,500 seeds from 91,000,000, 3,000 from 92,000,000 and 2,000 from 94,000,000 | Two failures, both of the judge: see below |
| `simulate_launchers`, 1,000 seeds from 93,000,000 | One failure, not mended: see below |

- Of the five jobs, one met the second bug. In two the driver had wiped two disks with no commit between them. One met the known issue
  `late-listed-hosts-are-refused-for-their-own-variable`. In one, a program that had left its wrapper's session stayed paused, and kept its folder locked, so that host's launcher ended.
- In seed 93000746, a store that began on two hosts loses one of the two machines of a commit, and only added hosts are left beside the other. The job rightly waits for `--rebuild-ledger`,
  which the simulated operator does not try there.

## The fault tests that were changed

| Change | Verdict |
|---|---|
| A simulated disaster may end for want of a quorum | Less strict, and right: the guarantees promise no more. The job must still say so. Seeds 91000037 and 91000247 were such cases. |
| The simulator accepts an abort for sickness, and a sick disk or a narrow link as the reason for unanswered requests | Less strict, as the promise now is. A machine that no fault has struck may never be called sick. |
| Seeds with mere slowness have an explicit timeout; `ASlotIsReusedUnderARead` keeps its slow machine; the main job's failover has its old assertion with an explicit timeout | As strict |
| lease.pml, commit.pml and the planted bugs | They follow the code, and have more cases. The planted bugs were only read, not run. |
| Shorter phases in early_suspicion_test.cc | As strict: each still outlasts its faults |
| `crash_during_drain` strikes within one failure timeout, not one and a half | It is new. Later moments were covered above. |

## Limits that remain

Only the last was seen in a run. The others follow from the code.

- A prepare without new blocks reads its files back only every 100 ms. Removal, truncation and writes that the kernel reports are still found by the next sync.
- A host that rejoins counts as an added host until the next opening, so it can't replace one of only two machines.
- If leavers with half of etcd's voters die before `drain` has ended, the job waits for them, and then needs `--resume`.
- While drained hosts of `--hosts` are off, a job's start and end wait for them briefly. A small `verify` took 17 s.

## Later: the simulated operator

Seed 365 of the launchers' simulator failed as 93000746 did, and so did 19 of 2,400 seeds of that fault alone. Our first guess was that a returning host waits too long for silent ones. Ending that wait made seed 365 pass,
but only by changing its faults: 19 seeds still failed, so that change was dropped. In those that we read, a launcher with the store's first list of two hosts had witnessed the opening, so all other hosts counted as added.
Those replace one of a commit's two machines only with `--rebuild-ledger`, as the job says. The simulated operator now gives it in that case, and the same seeds pass. 0.1.0 needed no operator there.
