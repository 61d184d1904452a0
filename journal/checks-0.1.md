# The checks of the promises, up to 0.1.0

These runs were in docs/guarantees.md until version 0.2. [checks-0.2.md](checks-0.2.md) has the later ones.

**None found a lost commit or a wrong read, but some jobs did not finish.** Nor do they aim at most of the [known issues](../README.md#known-issues).
[journal/bugs-check.md](bugs-check.md#the-last-checks) has the details.

| Check | Commit | What ran | What failed |
|---|---|---|---|
| Independent | 113e6e5 | 79 jobs, 952 faults, 5,750 commits, 1,208,498 reads | Six jobs were refused for variables that differ between hosts: two known issues |
| Outside | 5b1c817 | 86 jobs, 834 faults, and 551 other cases | In one job, two hosts with failing disks did not end. That is fixed. |
| Inside | 113e6e5 | 14 jobs, 412 faults; and six of them again, with 336 | Two met known issues. Six stood still on an overloaded machine, and passed when it was less so. |
| The workers' simulator | 5b1c817; 113e6e5 | 250,000 seeds; 100,000 | One seed ran out of the simulator's time, after more was lost than is promised |
| The launchers' simulator | 14b5df2 | 100,000 seeds | One: a known issue |
| The soak with `--nbody` | 5b1c817 | Two hours: 25,416 epochs, and 29,016 steps with the bytes of a run without faults | Etcd's memory grew by 17%, and the store of `nbody` by 11%. The mark is 10%. |

In the rest of this section, **the outside check's figures are of 5b1c817. All others are of 20bbab0** unless another commit is named, and so from before the fixes of [journal/bugs/](bugs),
whose bugs these checks had missed.

| Check | Written from | What it ran on | Faults |
|---|---|---|---|
| [Outside](../tests/outside/README.md) | The documents and public headers alone | 86 jobs of real processes: 2 to 8 hosts, with the launchers' etcd or a site's, with `--tls` or without | 834 |
| [Inside](promise-check.md) | The promises, and later aimed at the code's rare paths | 14 such jobs: 3 to 7 hosts of 2 or 4 workers | 686 |
| [Simulator](simulator.md) | The code | 200,000 jobs of real workers, on simulated disks, clocks and networks | 672,413 |

In the first two checks, the hosts are network namespaces with disks of their own, the arrays are about twice as large as the caches,
and the failure timeout is 2 s. These commands repeat the checks. The first four need root.

    tests/outside/check build
    tests/promises/drive.py --folder /dev/shm/faults --own-disks --jobs 9 --parallel 9 --seed 51000
    tests/promises/drive.py --folder /dev/shm/faults --own-disks --jobs 3 --parallel 3 --seed 49000 --machines 3
    tests/promises/drive.py --folder /dev/shm/faults --own-disks --jobs 2 --parallel 2 --seed 53000 --workers-per-host 4
    build/tests/bin/simulate --first 1000001 --seeds 200000 --processes 32 --require-rare-paths

| Promise | What the record must show | Outside | Inside | Simulator |
|---|---|---|---|---|
| Saved | Each epoch is committed once, and every attempt builds on the last commit. Everything is read after each recovery, and `verify` reads both copies at the end. | 3,443 commits, each on several machines; 32 exports from a lone host | 3,729 | 998,590, each with its disks audited |
| Snapshot | Each read equals the model | 3,466,813 reads, 143,131 gathers, and 167,517 reads beside an unreleased write; 143,726 writes cancelled or unwound | 2,382,268 | every read; not counted |
| No silent overlap | Granted ranges are disjoint, and each refused range overlaps a granted one | 3,695,138 grants, of which 1,504,981 touch; 92,502 refusals | 1,317,082; 256,691; 100,885 | 45 million refusals |
| Rollback | No aborted attempt commits or is seen; each abort has a cause | 1,358 attempts rolled back | 721 | 2.9 million aborts at workers |
| No stale answers | No checkout begins after its epoch's sync has returned, a hit included | 58 million cache hits; 19 streams of hits went on until after their epoch had ended | 564 million; 75 streams stalled for a second | 59 million; 2,904 checkouts by stale workers |
| A held checkout | Its bytes do not change while it is held | 28,011 | | 154,208 across aborts |
| One outcome | Reductions equal the workers' contributions, live and replayed | 24,361 results; 40,900 replayed | 3,729 syncs, 13 of which some worker did not hear of | 7.8 million results |
| `for_each` | Each item once | 145,530 items | 161,608 | |
| `Job::for_each` and `Job::loop` | Each item's writes and reductions count in one save. Every worker's state equals the model at each step. | 58,440 items in 7,722 saves, with 8,557 suspensions; 487 steps, and 39 workers overtaken | | |
| Errors | `UsageError` and `CacheExhausted` come when due, and only then | 126,659; 556 | | each error needs a fault that explains it |
| The job finishes | All workers commit again after each fault, and the job ends well | 85 of 86; with `--rebuild-ledger` only in the faults that are about it | 14 of 14 | 199,435; the other 565 had lost more than is promised |
| Never wrong bytes | With both copies damaged, `DataUnavailable` | 85 jobs | | those 565 |
| Only holders of the secret | No entry and no data for garbage, replays, foreign certificates or a wrong secret | 945 attacks | 14 | |

**The outside check's faults** were of 132 kinds. Five jobs each went through those of the next table, in a random order. A fault
"amid cache hits" comes while its victim reads one cached block again and again. A "reopening" is a start with `--rebuild-ledger`.

| | Kinds |
|---|---|
| Kills | a worker, one on every host, one at the job's end, a launcher, etcd everywhere |
| Crashes | a host, two, one during a recovery; the power everywhere: alone, in the job's first second, during a recovery, and with a disk wiped |
| Pauses | brief, about the timeout, long, of single workers, everything, a launcher with its etcd, into the next job; amid cache hits, and that with a monotonic clock that misses the sleep |
| Cuts | a host, amid cache hits, everything, incoming, outgoing, one link, from etcd, from the workers, large packets, new connections |
| Bad networks | lost packets, garbled packets, resets |
| Disks | wiped, two in turn, old, partly old, full, hung, failing; files scribbled on, shuffled, cut short, deleted |
| Strangers | polite requests, a wrong secret, garbage, recording and replaying, floods of our ports and of etcd's |
| Others | a machine added and another lost, SIGTERM and `--resume`, an exception and `--resume`, a storm of several |

The other 81 jobs had faults that are aimed at one weakness each, such as these. The faults of the first three rows were followed by the
loss of a second machine.

| | Kinds |
|---|---|
| Live folders | a worker's folder removed, renamed away, replaced or overwritten; its blocks or manifests removed or truncated; its blocks replaced; a host's whole `--dir` removed or renamed |
| Copies that only seem to exist | a host returns with block files that are empty, missing, halved or hollow; damage that only the scrub finds; reads that fail for good |
| A cut from etcd | the second machine is lost at the moment that the cut heals. None of the six cuts needed `--rebuild-ledger`. |
| A lost ledger | every member erased: alone, with a host, beside an old disk; power losses during the reopening; a reopening of a sound store |
| After a reopening | a paused host wakes, also amid cache hits; it reboots, or is listed again; the old command is run; an old disk is restored |
| Suspended items and loops | a suspended item's worker or host killed, paused, cut off or wiped; the job stopped, or without power; 12 kinds of the random jobs' and the ledger's faults amid a loop |
| The launchers | eight hosts lost down to three; two members paused; restarts while a member is away; a pause and a loss on four hosts; `--new`, empty disks and IPv6 |
| Others | a new job after one that died in a recovery; late programs and late launchers; reads that fail everywhere; every `--dir` renamed and put back; exports after a power loss and beside a job; a kill after the last barrier |

| The inside check's faults | How many of each |
|---|---|
| SIGKILL | a worker 14, the root 14, a launcher 14, a member of etcd 14, its leader 14, a worker during the last epoch or barrier 14 |
| Crashes | a machine 14, the machine of etcd's leader 14, two machines 14, the quorum 14, everything 14 |
| Reboots | the machine of etcd's leader 14, the quorum 14, everything 14 |
| On top of each other | a crash during recovery 15, a pause during recovery 14, storms of up to eight faults 15 |
| Pauses | brief 14, about the timeout 14, a machine 14, the root 14, etcd's leader 14, amid cache hits 14 |
| Cuts | a machine 15, the root's 14, two machines 15, one link 14, one way 14, amid cache hits 14, resets that the victim doesn't hear of 14 |
| Lost and old disks | wiped 15, restored 15, two wiped a commit apart 10, all moved 15; while the only other member of etcd that has some commits is paused: wiped 14, restored 14, put back in place 14, that and rebooted 14 |
| Failing disks | corrupt blocks 14, a corrupt manifest 14, hung 14, I/O errors 14, full 14, a power loss 14, everywhere 14 |
| Machines | lost for good 11, the machine of etcd's leader lost for good 14, added 14, a stranger 14 |

| Paths that the inside check's jobs took | At least so often, by the workers' counters |
|---|---|
| Reading | 11.7 million prefetches, 151,719 parts for `get_scattered`, 6,830 redirects, 8,962 blocks down a tree of relays, 50,040 hedges won, 532 own writes read back |
| Writing | 242,174 blocks compressed, 181,657 claims locked ahead, 1,526 lock-aheads recalled, 211,925 parts batched, 55,319 segments read back, 52 writers paced, 16,089 extents moved |
| The rest | 2,064 steals, 100,907 extents repaired, 279 blocks healed |

The simulator's run had 33 kinds of fault, and 7,900 to 63,000 faults of each kind. Of all those faults, 353,542 were timed to hit a step of the protocol.

| Other checks | What was done | Commit |
|---|---|---|
| The science commands, the files, Python, the operator's commands, accidents on one host and awkward uses of checkouts, from their documents | [tests/outside/tools](../tests/outside/tools/README.md): 551 cases with the judge's own, all passed. In some of them the searches and `nbody` went through faults, and their answers equalled those of SciPy or of a run without faults. | 5b1c817 |
| A short form of the outside check | Five jobs under faults, and 23 of those cases | every `make test` |
| No false abort | 16 busy workers of two threads on 2 cores, with etcd, for ten minutes: 210 commits, no abort. `EPOCHARRAY_STARVE_SECONDS=600 python3 -m pytest tests/promises -k eight` | 20bbab0 |
| The main job in a storm | `tests/promises/main_job_storm.py`, on five hosts: jobs of 5 and 10 workers took 217 faults at random moments, and gave the same digests as clean runs | 20bbab0 |
| The inside check with `--tls` | The last of its three commands above: 98 faults, no breach | 20bbab0 |
| Power losses on one host, whose ledger is a folder | `tests/promises/power_losses.py`: 100 losses and 171 commits, no breach | 20bbab0 |
| Nothing grows over hours | `tests/promises/soak.py`: two runs of two hours, with 38,003 and 36,632 epochs and 24 faults each, and one of 68 minutes: no breach. Workers' and launchers' memory and descriptors, the stores, etcd's folder and sync time did not grow by more than 4%. **Etcd's memory missed the mark of 10%:** it rose by 12 to 21%, to a plateau of 59 MiB. Its descriptors and its tiny database missed it in some runs too, without a trend. [journal/soak.md](soak.md) | 02d3e74, cd5ee85, 852d995 |
| The main job under faults | A kill, a pause, a cut, a machine lost with its disk, and a crash everywhere, each in another stage, and a machine lost in a sort of two levels: the same digests as a clean run | every `make test` |
| Input files that change; a stale worker's output | `test_changed_input.py`, `test_stale_output.py` | every `make test` |
| Two machines or the quorum lost for long, or for good | The error names the array and the machines, or the ledger; `--resume` or `--rebuild-ledger` goes on | every `make test` |
| Quotas; foreign and old ledgers | `tests/cluster` | every `make test` |
| Faults on 8, 98 and 100 real machines | [the journal](scaling/before-0.2.md#under-faults) | earlier ones |
