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

- The flood of etcd now requires recovery only once it ends.
- After a cut from etcd, the check waits before its next fault. That was 15 s, and is now 5.
- An HDF5 file with the lzf filter is now expected to be refused, where "any filter" had been promised.

One failure stays unexplained. `test_a_leader_that_returns_after_it_was_replaced_gives_up_its_member[pause]` failed once, at a load of
about 100, and its message was not kept. 176 repeats passed, most of them on crowded cores.
