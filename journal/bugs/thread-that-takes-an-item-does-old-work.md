# A thread that had taken an item of the retry did old work in it

**How it showed.** Coroutines on one thread of the program's own took items from `phase.share`, and wrote them without a handle. After a kill, the retry's coroutines asked for items,
the old ones woke, and the job failed with `Overlap`. On the same worker such a write counts twice.

**Cause.** `Share::next` made its thread work for that attempt. That was one more guess: a thread may take turns at the work of several attempts.

**Fix.** No thread carries an attempt any more. One that asks for items needs a handle like any other, and without one fails in the first run.
A refused `on` or `reductions` now fails its phase too. A task that called `phase.on` itself, and whose future nobody looked at, had lost its writes with exit code 0.

**Test.** `TakingAnItemNamesNoAttempt`, `AThreadThatTakesTheRetrysItemsDoesNoOldWork` and `AChangeThatNamesNoneIsRefusedAndSoIsTheSync` in tests/cluster/programs/attempts.cc.

**Cost.** An OpenMP loop around `ea_next` needs `ea_on`.

**Found by** an independent check.
