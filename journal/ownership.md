# Ownership

**Problem.** Every written block goes to two disks. Between our VMs the network carries about
350 MB/s and the local disk over 3,000, so it matters whether one of the two is the writer's, and
whether the next phase finds its input at home.

## What we took from others

Home-based release consistency sends each page's changes to one home, which keeps the current copy.
Its known weakness is a badly placed home, and its cure (JIAJIA, for one) is to move the home to a
page's only writer at a barrier. Moving to *readers*, as the first shared memories did, thrashes. So
ours follows only writers, and only one that has rewritten a whole extent, which then needs no byte
from the old holders.

## Decisions

- **32 blocks to an extent.** The map takes 4 bytes for each, 6 MB for 3 TB; 16 would double that. A
  move needs the whole extent to wait in half of the cache, so 64 would rule out caches under 8 MiB.
  This was arithmetic; [extent-size.md](extent-size.md) timed the other sizes later.
- **The move is decided at the first flush,** by what was *written*. Deciding by what was claimed would
  be earlier, but a checkout can fail after its claim, and the new holders would take the unwritten
  blocks for zeros.
- **Each holder merges for itself.** Forwarding from the owner would put two hops before each
  acknowledgement, and make one worker's buffers wait for another's.
- **A fair share** is 1.25 times an even part of all arrays' declared sizes. The committed map can't
  serve, because it is empty during the first load. Our first rule counted extents that were about to
  leave, and so stopped all moves when every worker passed its part on (testing-the-array.md).

## After a failure

The first design had workers report their seals when they register. That puts lists of any length into
etcd, and still leaves "is this disk at the last commit" as a separate case. Instead the first round of
every generation, the *muster*, carries each disk's difference from the map: what it lacks and what it
has extra. A wiped disk, an old one, a half-finished repair and a renamed host are then all the same
thing, and an intact cluster sends nothing. Every worker computes the same repairs from it.

The first design also had a holder wait for an extent's seal before merging into it. That wait would hold
buffers that the repair needs at the other end. Its purpose is never to merge onto false zeros, so a
holder that lacks the extent fetches the committed block from the other holder instead.
