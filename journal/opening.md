# Opening a store from its disks

**The problem.** The launcher and the ledger had 114 of the 422 bugs that were fixed before 0.1.0. Nearly all of that code
keeps etcd's files alive from one job to the next, although the workers' disks already record every commit. The plan is
a ledger that ends with its job, so that each start opens the store from the disks. Racks and drains change which hosts
may be absent, so the rules were modelled together, before any code: [tests/model/opening.pml](../tests/model/opening.pml).
**Nothing in src/ follows these rules yet.**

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
| A view change goes on; a lease is renewed | The job has two machines, and those that hold the last commit are a quorum of it. |
| The base of an opening | The witnesses' newest commit, by the number of its job and then by its epoch. |
| The opening may go on | For the base, and for every newer commit that a witness has prepared: the absent machines lie in one rack. And the witnesses are sturdy, or those with intact marks span two racks, or every listed host answers. In that last case, if a machine of the commit is empty, all empty hosts must lie in one rack. |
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
