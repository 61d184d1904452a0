# On real processes, a read during a save saw a write that was never saved

**How it showed.** On two hosts, an item in `overlap_saves` read one record again and again, while an item on the other host overwrote it.
The link was cut as the root committed. The reader saw the new value, and after `--rebuild-ledger` without its host the store had the old
one.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** That of [read-sees-an-unconfirmed-commit](read-sees-an-unconfirmed-commit.md): reads went on between applying a commit and
confirming it.

**Fix.** The same. Those reads wait for the confirmation.

**Test.** `Reopening.AReadDuringASyncNeverShowsACommitThatIsThenUndone` in tests/sim/directed cuts the root's machine off at the same
moment.

**Cost.** None beyond that of the other fix.

**Independent check.** Four more recorded jobs lost unconfirmed commits while items read on through saves. No read showed a write that was undone.
