# A host with one failing disk ended its job when the other host paused

**How it showed.** Two hosts had two workers each, and the disk of one worker kept failing. The job went on without it. Just as that disk had failed for `--unavailable-timeout` (30 s), the other host was paused for 14 s.
The first host gave up within seconds, with its sound worker, and so the job stopped. Before, it went on after the pause. Nothing was lost.

**Cause.** Since [host-with-a-failing-disk-outlasts-its-job.md](host-with-a-failing-disk-outlasts-its-job.md), which was in no release, the launcher asks then whether the job goes on, and it trusted its first look.
That is right for a worker that has lacked the ledger for the whole timeout. But a failing disk says nothing of how long the others have been silent.

**Fix.** For a failing disk, the launcher gives up only after it has asked in vain for a whole timeout.

**Test.** `test_a_host_with_a_failing_disk_sits_out_a_pause_of_the_other` in tests/cluster/test_runs.py.

**Cost.** With a large `--max-restarts`, a host whose disk keeps failing outlasts its job by up to twice the timeout.

**Found by** an independent check of the fix.

**Independent check.** With a timeout of 30 s and `--max-restarts 1000`, the other host was paused for 14 s when the disk had failed for 28, 66 and 70 s. The job went on each time, as it did at 66 s with the default of three restarts.
The test of a host that must end after its job still passes.
