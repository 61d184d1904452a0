# Hosts that a job refused took the ledger's quorum with them

**How it showed.** A job ran on two hosts. Two more started the same command with another variable, and listed one of the first. Their workers were rightly refused.
But their launchers had been given voters meanwhile, and exited with them. The sound job was left with two voters of four, and ended with `can't reach the ledger`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The controller took any launcher of the ledger for a spare. Whether a host may join is decided later, by its workers.

**Fix.** While a job runs, a host that the controller's launcher did not list is a spare only once its workers have run in the job, or have found that they may join it.

**Test.** `test_hosts_that_are_refused_take_no_votes_with_them` in tests/cluster/test_runs.py.

**Cost.** An added host gets its voter up to two seconds after its program has called `join`, and no longer before that. The first commit with that host waits for it.
A listed host, or one that comes before the job's first generation, gets a voter as before. If it is then refused, that counts as the loss of a host.

**Independent check.** The script that first showed it now passes, and the job keeps its one voter. So did the jobs with second jobs beside them in [the check of the promises](../bugs-check.md).
Hosts that are listed and then refused were tried only one at a time.

A second check saw the test fail without the fix. It added a third host to a job on two, and destroyed the host of the first voter just after the first commits on three.
The job went on. So it did when the added host had first been destroyed and brought back.
