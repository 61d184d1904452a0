# Two hosts behind one cut gave up, though the job went on. So did a host that was brought back during a cut from the ledger

**How it showed.** One of five hosts was cut off, and the job rebuilt its copies. Then a second host ended up on its side of the cut, and the other three went on.
After `--unavailable-timeout` both launchers exited with 1. A launcher that was started during a cut did the same, even if it heard the others at work.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Hosts that reached each other took themselves for two losses at once, which no job is promised to survive. But these were lost in turn.
A launcher that had yet to start its workers asked nobody before it gave up.

**Fix.** Each launcher shows the generation and the epoch that its workers last saw. A host does not count if another in reach is further in both, since the job
has committed without it. If one host is left, and those in reach have under half of the ledger's voters, all keep trying, as that one would alone.

A starting launcher keeps waiting while a host of its ledger is at work. If nobody answers, it may be the start of a job whose ports are closed, and ends with an error.

**Test.** In tests/cluster/test_runs.py: `test_hosts_that_were_lost_in_turn_rejoin_from_behind_one_cut` and `test_a_host_that_is_brought_back_during_a_cut_waits_for_its_end`.

**Cost.** If all hosts of a job but one lose power, those that it had lost earlier now wait with that one, and say so, where all ended with an error. They receive the same packets
as behind a cut, so no design gives both the error and the rejoin. For the same reason, two hosts that are cut off between the same two commits still give up, even if the job happens to survive that:
`tests/known_bugs/two-hosts-that-are-cut-off-at-once-do-not-rejoin`.

**Independent check.** Both tests fail without the fix. But it left launchers waiting for ever in two cases that had rightly ended with an error.

- At first a starting launcher also waited if nobody answered and its disks held an unfinished run. But a job that was stopped leaves the same disks, so a new start behind
  closed ports hung on every host. That part is undone: a host that is brought back while it is cut off from all still ends after the timeout, and has to be started again.
  The test is `test_a_start_behind_closed_ports_ends_also_on_an_unfinished_run`.
- Of four hosts, one lost its worker and kept its voter. Then two others fell silent. The two that were left waited, though with two voters of four they knew that no job could be
  going on. They now give up: `test_hosts_that_were_lost_in_turn_give_up_if_the_rest_can_have_no_quorum`.

After those changes, a second check cut one of three hosts off for longer than the timeout, and it rejoined. A `--resume` behind closed ports ended with an error on all three, and gave the right answer once they were open.
