# A read during a sync saw a commit that was then undone

**How it showed.** About one seed in 50,000 failed, among them 1029342, 1098170 and 2090196. The ledger was lost between a commit and its
confirmation, and the store was reopened one epoch back, without the root's machine. A worker of that machine had read the commit's bytes.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A sync applies the commit and begins the next attempt before it confirms the commit. Reads that overlap a save were allowed all
that time.

**Fix.** Neither a hit nor a miss is answered until the worker's last commit is confirmed (`Worker::has_confirmed_epoch`).

**Test.** `Reopening.AReadDuringASyncNeverShowsACommitThatIsThenUndone` in tests/sim/directed, which stands for those seeds.

**Cost.** Items that overlap a save stand still during its last step, which takes one fsync or one round trip.

**Independent check.** 12,000 new seeds of the simulator, from 5000001 on, passed. No new case was aimed at this fix.
