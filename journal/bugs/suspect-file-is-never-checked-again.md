# A file that had lost blocks stayed suspect, and later damage to it went unnoticed

**How it showed.** A seed of the simulator damaged the blocks files of two machines, so that some blocks had no copy. The program wrote
those again. A hole was later punched in one of the files, and the next commit had one copy of a block.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The suspicion was cleared only if the repair had mended every block. A suspect file is not searched for new holes, and so this
one never was again.

**Fix.** A commit of a store with two copies shows that every lost block has been written again or dropped, so it clears the suspicion.
Damage that is done between the repair and that commit is found only by the sync after it, through the watch for other writers.

**Test.** `Disks.AFileIsNoLongerSuspectOnceItsLostBlocksHaveBeenWrittenAgain` in tests/sim/directed.

**Cost.** None.

**Independent check.** Holes were punched in both copies, and a job wrote all again. One file then got a hole before each of two syncs. After the
other machine was lost, every record was right.
