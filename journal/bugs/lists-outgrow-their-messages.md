# Other lists could outgrow a message or the snapshot, and reach an assertion

**How it showed.** By reading. No job has met these: most need terabytes, or millions of separate blocks for one worker.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Nothing limited a worker's list of discards, the extents of a scatter's resolution, the items given to a thief, the
indices of accumulated updates, a sync's lists of changed blocks and of moves, or the sum of all attributes.

**Fix.** The first four go out in pieces. A list of changed blocks above 4 MiB has its gaps filled, which only makes caches drop
more. A sync is refused with UsageError if its moves pass 240 MiB, or if it would make the catalogue grow beyond 128 MiB. The copies
of the catalogue that a run keeps count toward its limit for replay, which the start of a loop now heeds too.

**Test.** `Changes.TheCatalogueCannotGrowPastItsLimitButCanShrink` and `Changes.ALongListOfChangedBlocksIsShortenedAndLosesNone`.
`LargeCalls.ThousandsOfSeparateBlocksAreDiscarded` takes the discards through several pieces, but is too small to fail without them.

**Cost.** The two limits are new. A store whose attributes are larger already can still be read, and can shrink.

**Independent check.** The simulator passed 600 seeds with pieces of one discard, one extent, one run of stolen items and three
updates, and with the changed blocks cut to 12 bytes. A test that fails without those four kinds of piece needs a list of 16 MiB, and
none was added.

**Later.** tests/sim/directed/long_lists_test.cc looks at the longest piece of discards, of a resolution and of stolen items, and so fails without each. The accumulated updates still have no such test.
