# An undone commit and one lost disk lost saved data

**How it showed.** The power failed on five hosts, in a commit that only one had recorded. The other four went on from the commit before, and one of them lost its disk during the repair.
The late host had the missing blocks, but counted as empty.

**Found by** an independent check of openings, on pretend hosts with real power cuts.

**Cause.** A confirmer wrote the commit's outcome into its log, and freed the old slots, before the commit was confirmed. So did a worker that learnt of a commit from the ledger. A disk can't go back from there.

**Fix.** Until it is confirmed, a commit is *tentative*. It is named in both files as before, but the log's outcome has a flag that leaves the prepare open. The next record closes it. If that is another outcome, it overwrites the tentative one.
The old slots stay retired, and no checkpoint or heal is written. A replay finds the epoch prepared. An opening counts it as recorded, and can also use the disk for the commit before.
A worker commits it again in memory before it judges the ledger, unless an opening has undone it. So a ledger from a backup is refused as before.

**Considered.** A record that undoes an outcome needs a new disk format. Using only the extents that the undone commit did not change would lose the others.
A crash could already leave a commit that only the spare file names, so every reader knew that state.

**Wrong first tries.** The tentative frame lay past the log's end, where the next prepare overwrote it. A commit was then named by one frame fewer, and `a_damaged_manifest_does_not_pass_for_an_older_commit` could save one epoch less.
A heal of a block with deltas was skipped while the commit was tentative. `DoNotKeepTheScrubberFromTheBlocksBeneathThem` counted one heal too many. It now waits.

**Test.** `ADiskWhoseCommitWasUndoneMakesUpForALostOne` and `NoDiskGivesUpACommitThatAnOpeningMayYetChoose` in tests/sim/directed/reopen_test.cc. Both fail without the fix.
`AHostThatWasOnlyPausedCannotBringBackItsEpoch` expected such a disk to count as empty. It now expects it to count for the commit before, until the store has gone on.

**Cost.** A sync waits for the same two writes and fsyncs. Afterwards a confirmer records the outcome as all other workers do: with its next prepare, or by one more fsync in the background. This was not timed.
The disk format stays 5: an older reader takes the flagged outcome for a final one.
