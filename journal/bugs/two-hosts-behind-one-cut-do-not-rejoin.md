# Two hosts behind one cut gave up, though the job went on. So did a host that was brought back during a cut

**How it showed.** One of five hosts was cut off, and the job rebuilt its copies. Then a second host ended up on its side of the cut, and the other three went on.
After `--unavailable-timeout` both launchers exited with 1. A launcher that was started during a cut did the same, even if it heard the others at work.

**Cause.** Hosts that reached each other took themselves for two losses at once, which no job is promised to survive. But these were lost in turn.
A launcher that had yet to start its workers asked nobody before it gave up.

**Fix.** Each launcher shows the generation and the epoch that its workers last saw. A host does not count if another in reach is further in both, since the job
has committed without it. If one host is left, all keep trying, as that one would alone.

A starting launcher keeps waiting while a host of its ledger is at work. If nobody answers, it does so only if it is coming back: its disks hold an unfinished run of its command,
and it has no `--resume`. Any other launcher may be the start of a job whose ports are closed, and must end with an error. A host with another secret is not silent.

**Test.** In tests/cluster/test_runs.py: `test_hosts_that_were_lost_in_turn_rejoin_from_behind_one_cut`, `test_a_host_that_is_brought_back_during_a_cut_waits_for_its_end`
and `test_a_wrong_secret_is_not_taken_for_a_cut`.

**Cost.** If all hosts of a job but one lose power, those that it had lost earlier now wait with that one, and say so, where all ended with an error. They receive the same packets
as behind a cut, so no design gives both the error and the rejoin. For the same reason, two hosts that are cut off between the same two commits still give up, even if the job happens to survive that.
