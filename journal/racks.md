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
