# Placing copies by the room that is free

## The problem

With unequal `--disk`, writes, repairs, drains, added hosts and restores each filled the smallest disk while others were nearly empty.
Only the `Placer` knew anything of room: a flag for "above nine tenths", which arrives a second late.

We first wrote the oracle, tests/sim/directed/quotas_test.cc. It draws 3 to 7 machines whose quotas differ up to twentyfold, and scales them until a legal placement
fits 1.5 times, plus three extents for each worker. For a program that rewrites its array, the placement includes the new versions. The old code failed 56 of 60 jobs.

## The design

Each generation's block report carries every disk's capacity and use. The capacity is the quota, or what the file system can give if that is less.
`Room::crowding` says what one more copy would do to a disk, and `choose_taker` looks beyond a caller's candidates if all are crowded.

- Up to a limit a disk is not rationed, and placement is as it was. Among equal disks that limit is nine tenths.
- For a small disk it is three tenths, so that it can rewrite what it holds. Where the lesser disks have over a fifth of all room, the large ones' limit is 45%.
- Rationed disks get copies in proportion to their room, the lower halves first. Writers don't know of each other's choices, but proportional parts add up to a proportional whole.

## Trials

| Rule | Failing jobs |
|---|---|
| Counts of extents, and the flag | 56 of 60 |
| Three levels: below 45%, below 90%, and above | 15 of 200 |
| One rationed level, by proportion, and a drain's check that knows of small disks | 4 of 650 |
| A reserve for the writers' rounding, and no more take-overs once a backup is rationed | 2 of 650 |
| The lower half is counted down, and middling disks count as lesser ones | 0 of 650 |

Levels failed because a writer must assume that all others write too. A lone writer thus took large disks for full, and preferred its own small one, which really was half full.

The last three rows are the same 650 jobs, so the rule has been fitted to them.
`WritesFit` first also expected some extents to move. With its tight quotas none does any more, by design. That expectation is now a test of its own, with ten times the room.

Not built: reports of room with every commit, which would add a list of all workers to each sync. Nor flags in the replies to writes, since an extent is placed long before it is written.

## Costs

- The protocol's version is 10. A block report grows by about 20 bytes for each worker. No format on disk changes.
- Rationed workers no longer keep what they write, or take over what they rewrite, so more crosses the network. A small disk ignores `place` sooner. We did not time this.
- Backups can go beyond an owner's partners once those are all crowded, so more pairs of machines share data.

## What remains

- Capacities are those at the generation's start. Later use of the file system by other programs is not seen until the next.
- Among equal disks, writes still go by the late flag.
- Nothing moves copies off a disk whose quota was lowered.
- The rule is greedy, and not proven. It can fail with less slack than the oracle's, or if a repair has only small disks to choose from.
