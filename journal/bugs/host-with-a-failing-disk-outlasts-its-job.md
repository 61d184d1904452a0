# A host whose disk kept failing went on restarting its workers after the job had ended

**How it showed.** Reads failed on all five hosts. Three ended with `DataUnavailable`. On the other two the workers had stopped for their disks just before, and were restarted every four seconds
for as long as the check waited. With its `--max-restarts 1000` that would have taken an hour. Nothing was lost.

**Found by** the whole outside check, in the job `aimed-reads-five` of seed 1125.

**Cause.** Only a worker that had waited for the ledger for `--unavailable-timeout` made its launcher ask whether the job goes on. One whose disk fails ends long before that.

**Fix.** The launcher also asks once a worker's disk has failed for that long, and gives up by the same rules. A host whose workers only start and fail does not count as at work, or two such hosts would keep each other waiting.

**Test.** `test_a_host_whose_disk_keeps_failing_ends_once_the_job_has` in tests/cluster/test_runs.py.

**Cost.** On several hosts, if the disks of all fail for longer than twice `--unavailable-timeout`, a large `--max-restarts` no longer waits that out. Raise the timeout too.

**Independent check.** While the job went on, such a host kept trying past the timeout, and rejoined once its disk worked. But a short pause of another host could make it give up:
[host-with-a-failing-disk-gives-up-in-a-pause.md](host-with-a-failing-disk-gives-up-in-a-pause.md). With that fix, two such hosts of five ended after the others were stopped, and the test passed five times on two cores under heavy load.
