# A host that joined in a job's last second waited in vain to learn how it had ended

**How it showed.** A fourth host asked to join `verify` just before its end. The other three exited with 0. The fourth said that it was
`waiting for the program to end` on the first, and was still waiting 90 s later. It showed in two runs of six.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A launcher with a member of the ledger stays until the other hosts are done with it. It went by a list of hosts that was up to
two seconds old. So the ledger was gone before the newest host had read that the job had succeeded.

**Fix.** After a job that has succeeded, such a launcher reads the list again before it decides whom to wait for.

**Test.** `verify_outlasts_what_happens_while_it_reads_the_disks` in tests/cluster/test_array_on_hosts.py, where a host joins.

**Cost.** One read of the ledger on each host with a member, at the end of a job.

**Independent check.** A fourth host was started at five moments in the last two seconds of a job. The earliest joined, and exited with 0. The others came too late to be given the ledger,
and ended with an error after the start timeout. None hung, and the three exited with 0 each time. The very moment of the bug was not hit again.
