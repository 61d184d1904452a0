# A checkout that old work still held failed the retry

**How it showed.** A worker was killed while a pool's task on another was inside `with mine.write(row)`. The retry ended before that task, and the job failed with "came to a sync with checkouts still held".
A read under way, or a view that such a Python task had left behind, did the same.

**Cause.** A sync took any checkout for the program's mistake.

**Fix.** Once a worker has been through an abort, its syncs wait up to two minutes for checkouts to end. Python waits likewise for other threads' views. It also collects the aborted
attempt's futures, since a failed one keeps its task's views. To ignore old checkouts would not do: old work may go on to open new read checkouts, which name no attempt.

**Test.** `ASyncWaitsForTheCheckoutsOfOldWork` in tests/cluster/programs/attempts.cc, and `test_the_retry_waits_for_the_views_of_late_tasks` in tests/python/test_python.py.

**Cost.** A program that first forgets a checkout after an abort gets its error two minutes late. Old work that holds one for longer still fails the job, which can be resumed.

**Found by** an independent check.
