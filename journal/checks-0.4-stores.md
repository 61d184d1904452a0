# An independent check of openings, racks and full disks, on the way to 0.4.0

The question: after these changes to the protocol, does a record of what clients send and get back still meet every promise? And are the changed tests as strict as before? The checker had written none of the changes.

**No commit was lost, and no read was wrong,** in 88 jobs with 545 faults, 3,335 commits and 798,000 reads. Reading and the simulators found three smaller bugs, which are mended.

## The promises

| Promise | What the record must show |
|---|---|
| Saved | Every sync that returned is in one line of commits, each on two hosts, and in two racks if the job has racks. After the job the power fails, a disk or a rack is wiped, and a new job reads everything. |
| Snapshot, and no stale answers | Each read equals a model of every byte. None succeeds after its epoch's sync has returned. |
| No silent overlap | Grants are disjoint, and each refusal has a rival. |
| Rollback, and one outcome | No aborted attempt commits or is seen. Workers that commit together have the same reductions, and have caught equally many errors. |
| Loops, derived arrays, checkpoints, drains | Each item counts once. A derived array reads as its recipe. A checkpoint is exactly one commit. A drained host takes no part. |
| The job finishes | All workers commit within 100 s of each round of faults, with an operator only where the manual asks for one. |
| Exit code 0 | Every rank has reached its end, and no file of a first try remains without a warning. |

## The record

Each host had its own network namespace, ext4 disk, etcd member and boot id. The check of 0.3.0 got new rounds: openings that begin with a wiped or old disk while the others are late,
the loss of one of two racks, disks that another program fills, errors that the program catches amid kills and pauses, and faults in a program's last lines.

It was adapted only to documented rules: two listed hosts before added ones, `--rebuild-ledger` for a lone unmarked witness or one of two racks, `--abandon-store`, `--resume` after a machine is lost in the end,
`derive` with one pass, and `--may-differ` for its own folder and, in jobs that begin on one host, its own variable.

| Commit | Seeds from | Jobs | Faults | Commits | Jobs that did not finish |
|---|---|---|---|---|---|
| adffd581 | 71000 | 16 | 146 | 857 | One met `added-host-with-its-own-variable-is-refused`. |
| 81a68461, with the first mend below | 72000 | 26 | 117 | 723 | One met that issue too. For two more, see below. |
| 66475809 | 73000 | 29 | 187 | 1,115 | Four were refused by the new comparisons of a named folder and of a named run's variables, before the check gave `--may-differ`. |
| 66475809 | 74000, 75000, and 72013 again | 17 | 95 | 640 | One met `late-listed-hosts-are-refused-for-their-own-variable`. |

- In 72007 one of three disks was full, and a second host's launcher was killed. No two disks then had room, and the job ended with `OutOfDisk`, as documented. The new round had asked for too much. It now accepts that end on three hosts, and resumes.
- That run had eight jobs on six cores, twice what the check is made for, and was stopped at a load of 269. Job 72013, of 96 workers, missed its limit there. Alone it passed. Four others waited for over 45 s.
- So about half of the check's older shapes did not run, among them those with rotting blocks and sick hosts.

## The simulators

| | Seeds | Failed |
|---|---|---|
| Workers | 1,500 from 71000000, 2,000 from 73000000, and after the last mend 1,000 from 74000000 | 73000468 |
| Launchers | 400 from 71000000, and with the stricter operator 3,000 from 72000000 | 72000846 |
| The three tests of added hosts, lists of their own, renamings and racks | 1,500 each, from 730001 | 23 or more, for a bug of the test |

- **73000468.** A worker returned after some 170 `OutOfDisk` errors, and got the oldest as `JobFailed`. That is mended. The seed still fails: the simulated program sleeps after each error, and the job's limit passes while it catches up.
- **72000846** fails at 0.3.0 too. After a blackout with one host down, the host that makes the ledger is cut from etcd's ports. It tries one learner after another, and no other host takes over.
- **The test's bug.** Once its operator had given all hosts one rack, the loss of that rack wiped every disk, and the oracle reported a second store. All 23 seeds that were looked at had that rack, and all 1,500 pass without it.

## Bugs that are mended

| Bug | Test |
|---|---|
| [A drain and an opening turned Slurm's racks off](bugs/drain-and-opening-turn-slurms-racks-off.md) | `ARunningJobKeepsItsVerdictOnTheSchedulersRacks` |
| Machines that had once waited in vain for a voter never waited again, even after that host had been away and repaired. The next loss could then take the ledger. | `AMachineThatHadNoVoterIsWaitedForAgainWhenItReturns` |
| Of more than 16 missed errors, the oldest changed their kind. | `EachKeepsItsKindHoweverManyWereMissed` |

By reading, two more attacks end in a stop, and are left. Renamed hosts that all name one `--rack` wait for one that is silent, since it may be in another rack.
And a host with another build that returns just as the ledger is lost gets the whole job refused.

## The changed tests

| Change | Verdict |
|---|---|
| The simulated operator rebuilds more often | **Was weaker than needed.** Any pair of machines that a disk had ever noted excused it, whatever kept the store shut. Now the pair must be of the newest commit or later, and the job must ask for the rebuild while it waits for no host that is there. |
| It rebuilds when an added host would replace one of two | Now under the same condition |
| Its restart with the longer list | Sound. It needs that very obstacle, and a launcher with the shorter list. |
| `give_up_commit_unknown_to` | Sound. It needs two lost machines, forgives one epoch, and only if no disk that is left has it. |
| `--new` in the tests of silent hosts and of the search | Sound. It only sets the scene, and the host under test starts without it. |
| The stand-in for `CommitPoint` waited in each generation | Was safer than the product. It now skips the wait in the same way. |
| `an_added_host_that_would_block_the_job_waits` was deleted | Its view change beside a waiting host can still occur. That part is restored. |
| opening.pml, the workers' simulator, tests/outside, and the other tests of clusters and units | As strict, for what the rules allow |

Nine of ten planted bugs of the launchers are caught with the stricter operator. `launcher-tentative-ledger-is-used` passes 2,000 seeds. Planted in 0.3.0, it was not caught in a shorter run either.
