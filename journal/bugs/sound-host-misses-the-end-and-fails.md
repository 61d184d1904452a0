# A sound host that the job had finished without exited with 1

**How it showed.** In the check of the promises (shape `three`, seed 11303), a link flapped at the job's end, and two hosts finished without the third.
That one could not reach the ledger for some seconds. By then the other launchers had left, and etcd with them. It exited with 1. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the ledger tells such a host that the job has succeeded. Launchers with a member stayed for it at most two failure timeouts and 5 s,
and left at once if it missed a single poll. The logs show that one had left before its time was up.

**Fix.** A launcher says whether its workers lack the ledger. After a success the members stay for such a host, up to `--unavailable-timeout`.
For a silent host they stay 5 s (`HostLauncher::linger`).

**Test.** `tests/cluster/test_runs.py`: `test_the_ledger_stays_for_a_host_that_has_yet_to_learn_of_the_success`. The wait for a silent host has no test of its own.

**Cost.** The members' launchers end 5 s later if a host is silent, and `--unavailable-timeout` later if a firewall keeps one from etcd for good.
A host that is wholly cut off until they have left still exits with 1, and says where to look.

**Independent check.** In jobs of three and of six hosts, one missed the end: it was cut off until 1 s or 3 s after the answer, paused until 3 s after it, or kept from etcd and the workers until 20 s after it.
Every host exited with 0.
