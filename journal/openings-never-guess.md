# An opening never guesses

**The problem.** Release 0.3.0 had [three losses that no opening can see](bugs/opening-cannot-see-what-no-disk-tells.md). Each paired a harmful history with a harmless one that leaves the same bytes,
and the launchers assumed the harmless one. One of them took a single failure. The rule is now that no single failure may begin a second store, or let an old disk pass for the last commit.

## Added hosts

| Way | Verdict |
|---|---|
| Make a store only with an explicit command or option, as CockroachDB and Kafka do | It would end the whole kind, and let a job outlast all of its listed hosts. But every first start would need a second command, or every added host an option and a store from an earlier job. Not built. |
| Take added hosts only if the listed ones would outlast one failure | Chosen. It [deletes two exemptions](bugs/added-hosts-are-missed-once-all-listed-disks-are-lost.md). |

So `replaced-host-does-not-outlast-a-second-loss` stays. Only the first way could end that wait.

Two holes showed while the exemptions were removed. A new store's first generation was never asked for listed hosts. And a job whose listed hosts all name one rack does without racks, which brought the second exemption back unseen.

## Old disks

A lone witness now needs its mark, and two unmarked witnesses need the hosts that were struck off ([the bug](bugs/old-disk-passes-for-the-last-commit.md)).

This has a price. In 18 of the first 420 seeds of the launchers' simulator, the store no longer opened by itself. Each had a commit of just two machines, a reboot, and a lost disk or a host that was gone for good.
For a host that was gone, the operator had to act already, by shortening `--hosts`. Now that start needs `--rebuild-ledger`. Three hosts that reboot and lose a disk still need nobody.

My first form refused two hosts that had been renamed twice, since it took their own former names for hosts that were struck off.

## Limits

Each of these takes more than one machine's or rack's failure between two commits. It leaves the very bytes of a history in which the manual promises a start without an operator.

| The failures | What happens | The history that looks the same |
|---|---|---|
| All listed disks are lost, in two racks or more, and the added hosts are silent | A second store begins. The first is untouched. | Any first start |
| A job of three hosts has gone on without one. Of the other two, one is wiped and one is put back to before that. | The store opens at the last commit of all three. | A power failure that takes one of three disks, which is promise 1 |
| A store has grown from one host to two. The first is put back to before that, and the second is wiped. | The store opens at its last commit on one host. | A store of one host that gets its second |

## The check of four mends

These had had no independent check. Each was read with the aim of losing a commit by one failure.

| Mend | Tried | Result |
|---|---|---|
| [Missing or stale marks](bugs/missing-or-stale-mark-counts-as-sound.md) | By reading: marks that are swept, a worker without one, a copied folder, and a lost ledger.json. On real processes: a launcher with another `/dev/shm`. | The last [lost commits](bugs/mark-in-another-memory-vouches-for-an-old-disk.md). Mended. |
| [Emptiness from a ledger that was cut off](bugs/emptiness-noted-from-a-ledger-that-was-cut-off.md) | By reading: a worker that catches up during the ledger's read, a note that outlives the catching up, a note from another store's ledger of the same number, and a snapshot that has the note. | It holds. The launcher looks again after its read. A wrong note needs a second empty disk besides, and a marked lone witness. |
| [An added host that lists itself](bugs/added-host-that-lists-itself-replaces-another.md) | A later change let a host count as listed through another's list. `NorIfEachLauncherHasAListOfItsOwn` now gives every launcher a random list. | A directed case [lost commits](bugs/host-that-only-the-lost-machine-listed-is-forgotten.md). Mended. |
| `has_listed_machine` | By reading: commits of two added hosts, and of a drained host that has rejoined. | It holds. Only an opening can now leave a list of machines without a listed one, and its witnesses remember the ledger's list. |

## The oracles

opening.pml holds in 1,271,645 states, and finds 30 planted bugs. It now has lists of one host and of one rack with no exemption, and a store of two hosts that loses one disk as the other is put back.
`ADDED_HOST_REPLACES_ONE_OF_TWO` is gone, since two listed hosts imply its rule.

| Eased before 0.3.0 | Now |
|---|---|
| The model had no second failure with a list of one host. | Restored. |
| It did not count an opening as the commit between two failures. | Restored, except beside added hosts. There it is the first limit above: an opening fills no disk. |
| The simulator's operator rebuilds beside a lost disk. | It stays, since the new rules demand it. It is allowed only for an unmarked lone witness, or if the launchers wait for lost hosts alone. |
| The simulator forgives the last commit if a rebuild lacks two or more hosts, and no other has recorded it. | It stays. The operator has given those disks up. |

## The seeds on which the launchers' simulator failed

Of 100,000 seeds, 73 failed at 0.3.0. Those that were read:

| Seeds | Cause | |
|---|---|---|
| 2778, 2877, 300001492. The verdicts of 61 fit this. | A launcher that still runs with the first list of two hosts opens the store. The job then waits for the other of the two, as documented. | The simulated operator now follows the printed advice. |
| 400058868 | The simulator's stand-in for workers lets a root that was overtaken overwrite the winner's prepare. Real workers refuse that. | [Mended later](bugs/rare-seeds-of-the-simulators-stall.md) |
| 400022165, 400053839 | Another job takes two of four hosts. An earlier job had the same list and another `--dir`, so the folders no longer tell the jobs apart. The launchers refuse the "two stores", and end just after the operator's restart. | Open |
| 400012179 | A host has promised itself to an opening that was abandoned, with a higher number than the one that took effect. It stays out until the next opening. | [Mended later](bugs/rare-seeds-of-the-simulators-stall.md) |

## A crash before a new store's first commit

Two stops remain: the host that makes the first ledger crashes before that has three voters, or a rack with half of the voters does. The others then wait for all listed hosts, as at any first start.

| Idea | Why it was not built |
|---|---|
| Remember that the silent host was empty | A late launcher can't vouch that it did not commit with that host before it was wiped. One more failure would begin a second store. |
| The same, if every launcher that offers has run since | The silent host may only be cut off, and hold the old ledger. An empty host forgets its promises at a restart, and could join it. |
| Keep `--new` in force after the first ledger | Hosts that were late may have joined that ledger, which a majority has already confirmed. |

Each would trade a wait in a start's first seconds, which loses nothing, for a second store after two failures.
