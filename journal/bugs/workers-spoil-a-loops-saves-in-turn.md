# With a slow `before_sync`, one worker after another had a loop's save rolled back

**How it showed.** A loop's items computed for up to 20 s in `overlap_saves`, and then wrote there on a thread of their own. Its `before_sync` took 3 s, with a failure timeout of 3 s. On 100 workers, with no fault,
the job was rolled back about a dozen times, and had not ended after 150 s. Before, it took 25 s.

**Cause.** Since [before-sync-with-threads-hangs-a-long-loop.md](before-sync-with-threads-hangs-a-long-loop.md), which was in no release, such a write spoils the save. Only that worker then stopped overlapping its
saves, so in each attempt another did the same. Those aborts count toward the twelve errors that end a job.

**Fix.** Every worker whose loop meets that abort stops overlapping. It knows the abort by the text of its cause.

**Test.** `SaveGateTest.ASaveWaitsForAnOverlapOnceAnotherWorkerHasSpoiledOne` in tests/unit/api/save_gate_test.cc. The job above, run three times, took 30 to 48 s, with one or two rollbacks.

**Cost.** For the rest of that loop, saves wait for the items of all workers. A worker that had no items left at the abort, or is new, may still spoil one more save.

**Found by** an independent check of the fix.

**Independent check.** The change was read, and its test passed 100 times on one core under load. The job of 100 workers was not run again.
