# SIGUSR1 on a host that was taken out took no checkpoint

**Found by** an independent check of the operator's tools.

**How it showed.** Its launcher promised a checkpoint and a stop, and the job ran on.

**Cause.** A request went only to the host's own workers, which were members of no generation.

**Fix.** If a request to stop stays open for a second on such a host, its launcher changes a key in the ledger. The launcher of rank 0 watches that key, and makes the request itself. Only a change counts, so a key that is left in a site's etcd stops no later job.
`epocharray checkpoint` on such a host still waits until the host is back, and claims nothing meanwhile.

**Test.** `a_host_that_is_left_out_can_stop_the_job` in tests/cluster/test_checkpoints_on_hosts.py.

**Cost.** With `--checkpoint`, one launcher reads one key each second.
