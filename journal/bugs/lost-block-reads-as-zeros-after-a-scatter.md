# A block without a sound copy read as zeros after a scatter into it

**How it showed.** A worker scattered many records into an extent, one block of which was corrupt in every copy. It then read 0 for a record
of that block which it had not written. Seed 2197641 of the simulator failed for this.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The replica staged the block with zeros for the missing bytes, and kept the error for the sync alone. A writer that had forgotten
which bytes it wrote was given the whole staged block. The error also stayed if the block was then written whole.

**Fix.** `Merger` keeps, for each such block, which of its bytes are right. Until all are, it gives the block neither to a reader nor to the
other replica, and the sync fails. If the committed block has come within reach by then, the epoch is tried again.

**Test.** `Disks.ALostBlockDoesNotReadAsZerosAfterAScatter`, which stands for the seed, and
`Disks.ALostBlockCanBeWrittenWholeAfterAPartOfItWasMerged`, in tests/sim/directed.

**Cost.** None.

**Independent check.** 12,000 new seeds of the simulator, from 5000001 on, passed. No new case was aimed at this fix.
