# A job on a new store never ended if a firewall had closed the workers' ports

**How it showed.** Three hosts could reach each other's launchers and etcd, but not each other's workers. With `--unavailable-timeout 20` they had excluded each other
204 times after 16 minutes, and said that "the job has gone on to epoch 0 without" each of them.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The ledger did record that the job should give up. But a new store's disks hold no commit until its workers have met, and a worker without the last commit
replaced every cause by its own, which is always retried.

**Fix.** Before the first commit, the program gets that verdict (`Worker::set_abort_cause`). The warning about machines that don't answer now mentions a firewall.

**Test.** `Retries.MachinesBehindFirewallsEndAJobOnANewStore` in `sim_directed_test`.

**Cost.** None. The verdict still comes late, as in any other epoch: one host must have been excluded eight times or more, each after failure timeouts that grow eightfold.

**Independent check.** The test fails without the fix. Three real hosts behind firewalls gave up after 71 s, with `--failure-timeout 0.3 --unavailable-timeout 5`. Once the ports were open,
`--resume` gave the right answer. By reading, only verdicts that end a job in any other epoch get through, and new launches start with no exclusions.
