# Racks

**The problem.** A worker's partners began with the next machine in the list, so neighbours always shared data, and the loss of a rack always lost some. etcd's members went to the first five hosts.
The [rules for quorums](opening.md) already counted racks, but nothing told them of any.

## Copies

A rack takes the place of a machine wherever two copies must be apart. So a pair of copies in one rack counts as unsafe, and the repair that follows a loss moves one of them. A store that gets racks needs no code of its own.
Ranks stay in the order of the hosts' names.

The table gives the fullest disk over an even share, worked out for twelve machines that own equally much.

| Partners | 4, 4, 4 | 5, 4, 3 | 6, 4, 2 | 8, 2, 2 |
|---|---|---|---|---|
| The least possible | 1 | 1 | 1 | 1.5 |
| All workers of other racks | 1 | 1.11 | 1.25 | 1.6 |
| **The same, but a rack with half of the workers takes all of the others' backups** | 1 | 1.11 | 1 | 1.5 |
| Workers on a ring, at least the largest rack apart | 1 | 1 | 1 | can't be done |

The ring was not built. It leaves a worker of 6, 4, 2 a single partner, and a reader's machine is then seldom among them.

**Slurm's racks are only hints.** An allocation of fifteen nodes under one switch and one under another would put a copy of everything on that one, eight times its share, and nobody would have asked for it.
So those racks count only while none has more than three fifths of the machines, which costs the others at most a quarter. `--rack` always counts.

## Confirmations and leases

Each machine asked the next ones until it had a quorum, which in racks of 40 is up to 41 of them. It now asks one in each of the next two racks, at its own place there. That is two requests, as without racks.

## etcd's members

| Option | |
|---|---|
| Fewer voters where five can't lie two to a rack: three for 10, 1, 1 | Such a job would no longer survive two machines. Not built. |
| **Five voters, spread as far as the racks allow. If a silent rack has their majority, the launchers open the store again.** | The opening is needed anyway, for a rack that is lost while a new ledger grows. |

A new member goes to the rack with the fewest. If one rack still has three, a sixth voter is added elsewhere, and one of the three is removed. A job's first commit waits for that.
A ledger whose only voter fell silent before it had grown used to be kept for ever. It is now given up too, unless the job has two hosts.

## Two racks, or nothing commits

One of two racks used to go on alone after a wait, and what it saved was lost with it. Three more bugs came from the folder that the other rack then had to keep while it was refilled.

| Option | |
|---|---|
| Wait for a while, warn, and go on, as before | Breaks promise 1 after one failure, and the warning is read afterwards. |
| Block a generation that has one rack if the last commit had two | A prototype of one line. It misses the first commit, and an opening whose witnesses are one rack's, which counts as a commit in one. Slurm's racks would also stop counting once a loss had made them uneven. |
| Keep a flag "has had two racks" on every disk | It needs a way to be cleared, and a rule for a host that is added in a second rack. |
| **No generation whose machines share a rack commits. The opening judges which racks count.** | Chosen. Nothing is kept on the disks. |

The opening goes by the listed hosts. A silent one is in the rack that it last worked in, and one that nobody knows is a rack by itself. An opening in the middle of a job [keeps the verdict](bugs/drain-and-opening-turn-slurms-racks-off.md) on Slurm's racks.
A rack that all listed hosts share says nothing, and is ignored. That is both how to do without racks, and how `--rebuild-ledger` goes on in one rack once the other is gone for good.

A job with one host outside its other rack would stop at that host's loss, so such a start is refused. A job may still come to that by a loss or a drain, and `status` then says that it survives nothing.

**The cost.** Two racks no longer outlast one of them without an operator, even if they are only Slurm's. With `--new`, hosts that all name one rack wait for the silent ones, which may be in another.

## Devices

A host's disk may be a volume of a server that holds the others' too. Comparing the devices' WWIDs would not show that, since two volumes of one server differ.
So a launcher follows its folders down through sysfs, past partitions, device-mapper, md, Btrfs and loop devices, and asks the operator about whatever is not plainly inside the host (`launcher/hosts/medium.h`).
Refusing every loop device would have hit images on local disks, which share nothing. One that covers only a part of its file is asked about. ZFS does not show its devices, so it is asked about too.

A virtual machine's disk looks like a local one, and nothing inside shows its server. That server's loss is the loss of several machines, which no job without racks is promised to survive.

A store in memory passed without a word, and a loss of power would have erased every commit. It is now refused on several hosts, unless `EPOCHARRAY_STORE_IN_MEMORY` is set.

## What is left

- A store that has no commit yet can't be opened without a host. So a rack that is lost before such a job's workers start takes `--new`.
- With two racks, neither can tell the other's loss from a cut, so quorums count machines.

## What was run

Twelve pretend hosts ran the main job on 400,000 points with default timeouts, on a machine with a load of 100. A rack was killed and wiped at a random moment.

| Racks | The rack was lost in | Seconds | Digests |
|---|---|---|---|
| 4, 4, 4 | none | 6 | |
| 4, 4, 4 | the start, before any commit | 14 | the same |
| 4, 4, 4 | a check | 15 | the same |
| 4, 4, 4, interleaved | the tree's build | 12 | the same |
| 6, 4, 2, of which the 6 | the search for neighbours | 18 | the same |
| 10, 1, 1, of which the 10, and so the ledger | the search for neighbours | 34 | the same |

The first version of `status` took the machines of the last commit from the worker's copy of the ledger's record. Only the root's copy is renewed at a commit, so the other hosts claimed too little.
