# The sync

**Problem.** A sync must cost what was changed, never what the array holds: at 3 TB a bitmap of the
blocks is 6 MB, and so is the map.

## Lists that are never unpacked

The changed blocks have to be merged at each level of the tree, and read once by everyone.

- A hash set, or a vector of ranges, takes 16 MB for a million scattered blocks, which is half of
  what a worker may use beside its cache.
- Roaring bitmaps take two bytes a block, but can't carry the placements of moved extents.
- **Varint runs** (`base/run_list.h`) take one to two bytes for a scattered block and a few for any
  run, carry a value, and merge as streams. The same 100 lines serve changed blocks, moves, the muster,
  the map's snapshot and stolen items.

The map's digest is a sum over its extents, so it too follows a change at the cost of that change.

## Two rounds

Drain and prepare can't be one round: a holder does not know that its last write has arrived until
every writer has reported. A child's part is a request and the verdict is its reply, so a round needs
no state but the list of waiting children.

A worker keeps a block that it wrote across the commit if nobody else can have touched it: it wrote
all of it, or still holds the extent's delegation.

## Measured

`bench sync`, 64 workers on one 32-core host, 50,000 blocks, three runs at 75078c8: the median sync
took 6.4, 6.8 and 7.1 ms, the slowest 1% up to 11.5 ms, and no link carried more than 138 bytes of
messages. docs/benchmarks.md and docs/scaling.md have larger sizes.

## Joining

A latecomer notes its name in the ledger, which costs a running job nothing until the root's next
swap fails on it. That swap then commits and raises the generation in one write. The other workers
learn of it as they would of a commit whose broadcast was lost, so that rare path runs at every join.

## What grows with a run

A replay must return each phase's results, so every worker keeps them all, and they are part of the
snapshot. That went in one message: after 70 phases that gathered 3.9 MB each, a worker with an empty disk
stopped every member that it asked, at the limit of 256 MiB. The snapshot now travels in pieces. A run
may save 1 GiB, since Protocol Buffers can't read a message of over 2 GiB. Keeping the results on the disk
alone would need a file that is not rewritten with each checkpoint, and so a new format.

The ledger's record does not grow with epochs or aborts. It gains a seat for each new worker's name, and
never loses one, so a store can know 65,534 names in its life.

## Hot blocks

Nothing announces a hot block, so the holder finds out by being asked. It sends the first eight askers
the block, and each later one to an earlier asker, who may still be waiting for it. We took eight and
not sixteen because both holders may name the same relay. With 400 workers on 64 blocks, nobody sent a
block more than 9 times in three runs. We first served a worker directly whenever it asked *again*;
scaling.md tells why that was wrong.
