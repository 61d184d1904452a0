# Opening a store from its disks

**The problem.** The launcher and the ledger had 114 of the 422 bugs that were fixed before 0.1.0. Nearly all of that code
keeps etcd's files alive from one job to the next, although the workers' disks already record every commit. The plan is
a ledger that ends with its job, so that each start opens the store from the disks. Racks and drains change which hosts
may be absent, so the rules were modelled together, before any code: [tests/model/opening.pml](../tests/model/opening.pml).
[The code](#the-code) came afterwards.

What must hold: an opening never goes behind a commit whose sync has returned on any worker, and a job that is cut off
never commits, returns from a sync that the next job lacks, or renews a lease beside the next job.

## The rules

Each rule is about the machines that made one commit. If those lie in fewer than three racks, each counts as a rack.

- A set of them is **sturdy** if two remain when any one rack is taken away: three machines in three racks, or two
  each in two racks. One of those two has a sound disk, since only one disk may be put back unnoticed.
- A set is a **quorum** if it is sturdy, or if its machines with an intact `RollbackMark` are all but one rack.
- A **witness** is a host that answers, and whose disk records some commit. An empty host is as absent as a silent one.
- The **listed** hosts are those in any answering launcher's `--hosts`, and all that were admitted since, less those drained.

| Step | Rule |
|---|---|
| A sync returns | A quorum, and at least two machines, have recorded the commit. |
| A view change goes on; a lease is renewed | The job has two machines, and those that hold the last commit are a quorum of it. A view change that has all of that commit's machines needs only all but one rack to hold it. |
| The base of an opening | The witnesses' newest commit, by the number of its job and then by its epoch. |
| The opening may go on | For the base, and for every newer commit that a witness has prepared: the absent machines lie in one rack. And the witnesses are sturdy, or those with sound disks span two racks (a disk is sound if its mark is intact, or if the absent machines answer with empty disks), or every listed host answers. In that last case, if a machine of the commit is empty, the other must be marked, and all empty hosts must lie in one rack. |
| The opening takes effect | It is a commit that changes no block, of a job whose number is above all that the witnesses have joined. **All** witnesses prepare it, and only they. From then on their disks serve no older job. They keep the lists of machines of their earlier prepares until they hear from a live job. |
| Its first commit of blocks | Waits for old leases, unless every listed host answered. |
| A drain ends | A sync has returned for a commit without the leaver. |

## What the search covers

| Hosts | Racks | Commits and openings, before a last opening | States | |
|---|---|---|---|---|
| 2 to 4 | one of two hosts | 2 | 651,740 | In `make test`, with 19 planted bugs |
| 2 to 4 | none | 2 | 582,628 | `check.sh opening.pml -DPAIRS=0` begins with this search |
| 2 to 5 | none | 2 | 6,541,363 | `-DHOSTS=5 -DPAIRS=0` |
| 2 to 5 | two of two hosts | 2 | 7,423,642 | `-DHOSTS=5 -DPAIRS=2` |
| 2 to 4 | one of two hosts | 3 | 65,781,660 | `-DSTEPS=3`, in eight minutes |

The rules hold in all of these. The search also asserts that these open with no operator: a store whose hosts all answer;
one with a rack wiped; and one with a rack silent, if it is sturdy without that rack or its marks are intact.

## What was wrong on the way

The first proposal was: a sync returns once two machines have recorded it, at most one host may be silent, and a view
change keeps three machines. Each of the following is a planted bug now.

1. **Two records are too few** (`CONFIRMED_BY_TWO`). Only A and B of four have recorded a commit. A's disk is put back or
   wiped, B boots late, and the others open one epoch back.
2. **Counting hosts is wrong with racks.** "One may be absent" can't open without a rack (`AT_MOST_ONE_HOST_ABSENT`). With that
   relaxed, three machines of which two share a rack can confirm a commit that the opening misses, or keep a second history going
   (`CONFIRMED_BY_THREE_IN_ANY_RACKS`, `KEEPS_THREE_IN_ANY_RACKS`).
3. **Today's lease needs only one other machine,** which is too few (`LEASE_FROM_ANY_OTHER_MACHINE`).

My own first version of the rules then failed the search five times:

4. **A small quorum needs marks too** (`QUORUM_NEEDS_NO_MARKS`). A and B reopen while C is cut off. A's disk is put back, so it
   has forgotten the new job, and A and C go on with the old one.
5. **"Every host answers" is not enough** (`OTHER_EMPTY_HOSTS_IGNORED`). A job moves from A and C to A and B, both are wiped, and
   C opens at its own old commit, of which only one machine is empty.
6. **An opening must not fill an empty disk** (`OPENING_FILLS_EMPTY_DISKS`). A records a commit and is wiped. An opening one epoch
   back fills A and is abandoned. The old job's sync then returns, on A's old word, and A now testifies against that commit.
   I first gave each disk a flag for "refilled". That refused sound stores, and leaving empty disks out of the opening is simpler.
7. **An opening must not erase a prepare** (`OPENING_ERASES_PREPARES`). If it is abandoned, the old job's commit can still be
   confirmed by hosts that only the erased list named. For the same reason, every newer prepare counts, and not only the
   base's children (`ONLY_CHILDREN_OF_THE_BASE_COUNT`).
8. **One refusal remains.** If hosts are drained after an opening that counted on them was abandoned, the next opening may
   wait for them, although all others answer. It is safe, and needs the operator's word. The model exempts that case.

## Limits

- The offers are read in one step. A launcher that has offered must stop its workers, and do nothing else until the opening
  reaches it. If it restarts meanwhile, the opening is abandoned.
- The model knows the listed hosts exactly. The code must record a new host on a quorum's disks before that host gets a lease.
- Leases have no clock here. [lease.pml](../tests/model/lease.pml) has their timing.
- There is one failure of disks in a search, and no rack has more than two hosts.
- With three hosts, after a power failure, an opening without one of them needs the operator's word, since no mark survives a reboot.

## The code

| The model's | is in the code |
|---|---|
| The rules | `ledger/record/quorum.h` |
| A commit's list of machines | `LedgerCopy`, which every member writes before a generation's first prepare. So a prepare record did not have to grow. |
| An opening's prepare | A promise in `ledger.json` (`Opener`). The workers start only when all hosts have promised, and record the opening as they catch up. |
| The plan | `plan_opening`, on top of the `plan_reopening` that `--rebuild-ledger` had |

The disks' format did not change. A disk of 0.1.0 has no lists, so its first opening needs every host.

**What the model lacked.** It takes away the mark of at most one disk, whereas a power failure takes them all. It was safe, but two
everyday cases would have needed an operator. Both rules are in the model now, and hold in its search of `make test`.

9. Two hosts reboot, and open. Neither is marked and two are not sturdy, so their first view change had no quorum.
   A generation that has all of the commit's machines now needs no marks.
10. Three hosts are left of six that are listed. The power fails, and one disk is wiped. The launchers' simulator waited for ever for the three dead hosts.
    The wiped disk is the one failure that is allowed, so the other two count as sound.

The model also has only one failure of disks, whereas the promise allows one for each commit. The outside check removed A's worker folder, let B and C commit,
and then cut the power of A and B, and wiped B. That looks just like case 5. So a launcher that finds its workers' folders empty now reads the ledger, and notes the
epoch durably. A host that has been empty since before the base does not count among the empty ones. That rule was [modelled later](#what-the-mends-rest-on).

**What I got wrong in the code.**

- *A mark can't become intact at the opening,* as it does in the model, where the opening also catches every witness up. Here a disk that
  was put back is still old then. It is marked once a worker has run on it.
- *Giving up a ledger is safe, but not free.* At first a launcher left when most members had had no leader for a while, and at most one was silent.
  A job of two machines then lost one, just as a third voter came back from a cut. The old ledger would have gone on, and the opening needed the
  operator. Beside a silent host, a ledger is now given up only if ended members deny it a majority.
- *A host that promises must not wait for its ordinary polls.* One silent neighbour held a start up for 4 s.
- *Generations repeated.* A disk's copy of the ledger is not rewritten at each abort, so a new ledger could reuse a number that programs
  take to name an attempt. The copy is now renewed every hundred generations, and a new ledger begins at the next hundred.

**What it costs.** These needed no operator with a durable ledger, and take `--rebuild-ledger` now, or a shorter `--hosts`:
a start without two of the last commit's hosts; a start without one host of a two-machine commit; a reboot of a two-machine job
while a dead host is still listed; and, with `--new`, a start without a host before the first commit. On two hosts, the end of the only member
restarts all workers. The search for a second folder of the store is deleted, so a job on a mix of a fresh copy and its original is no longer refused.

**Kept.** The comparison of members, and reads confirmed by two, since a running member's database can still be damaged.
The run is still chosen by the workers, from the job that the opening carries over from the disks.

## What the mends rest on

Five losses of saved commits came from what the model had left out. It now has an added host that nobody lists, the rule that two members must be known to a machine that is left out,
`launcher.empty` with a second failure on three hosts, and a worker's folder that is put back beside its mark. The search of `make test` holds in 972,522 states, and finds 25 planted bugs. The table above is of the older model.

The search found three more things:

11. [A note of emptiness could come from a ledger that was cut off](bugs/emptiness-noted-from-a-ledger-that-was-cut-off.md) (`NOTE_FROM_ANY_LEDGER_COUNTS`). Mended.
12. **A shorter `--hosts` must name the added hosts** (`SHORTER_LIST_OMITS_ADDED_HOSTS`). B is out, the job moves through C to A and the added D, and C is struck off the list. If A is then wiped, nobody
    who answers has heard of D. A list is the operator's word, and the manual now says so.
13. **A disk that is put back beside one that is still empty** may leave nobody who has heard of an added host. That is two bad disks at once, and looks just like one wiped disk. The model exempts it.

Reading found one more: both machines of a commit may be added hosts, whose own lists no opening has seen. A listed host now replaces one of two machines only if one of those is listed too.
The model gives all hosts the same list, so it does not cover that.

[An opening never guesses](openings-never-guess.md) has what was changed after 0.3.0, and the check of these mends.
