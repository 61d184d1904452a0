# A host that was cut off for over two minutes never rejoined, and advised rebuilding a sound ledger

**How it showed.** One of three hosts was cut off, and the others went on. After `--unavailable-timeout` its launcher exited with 1,
and printed a command with `--rebuild-ledger`. When the link was back, nobody was there to rejoin.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Worker::recover` gave up on the ledger, though it can't tell a lost ledger from a cut of its own link.

**Fix.** On several hosts the worker keeps trying, and tells its launcher, which asks the members' hosts and a sample of the rest
(`OtherHosts::why_give_up`). It goes on waiting, and says so, if one of them is at work, or if no other host answers at all. After that the timeout
starts afresh, so a job also survives a cut of all hosts from each other. When the launcher does give up, it advises `--resume`.
It mentions `--rebuild-ledger` only if so many members are silent that there can be no quorum.

**Test.** `tests/cluster/test_runs.py`: `test_a_host_rejoins_after_a_cut_that_outlasts_the_unavailable_timeout` and
`test_a_host_that_has_missed_the_end_is_not_told_to_rebuild_the_ledger`; `Advice.*` in `tests/unit/launcher`.

**Cost.** If all hosts but one lose power, of three or more, that one waits until another is back, or until someone stops it. On several hosts a program is now
stopped with SIGTERM when the ledger is given up, and gets no `Fenced`. On two hosts a long cut still ends the job, since neither can go on alone.

**Independent check.** At first a host kept trying whenever most hosts were silent. So the two that were left of five waited for ever, where
an error was promised. Now hosts that reach each other give up: for the other side they are two losses at once, which no job is promised to
survive. A host asks every other before it takes itself to be alone. The test is `test_hosts_that_reach_each_other_give_up_when_most_are_silent`.
The lone host remains, and has to. Whether all others have lost power or its own switch has, it receives the same packets, namely none,
for as long as the fault lasts. In the first case it should end, and in the second be there to rejoin, so any time limit breaks one
of the two promises. It waits, since one cut is far likelier than the loss of all other hosts, and says so in its log.
Cuts that healed at three moments around the timeout all ended in a rejoin. A launcher that is started during a cut still gives up after the timeout.
`test_a_host_that_was_only_paused_cannot_change_the_rebuilt_store` hung once, just after this fix was merged. It passed 145 times on that very commit, under load, and a launcher
that gives up in the middle of a poll ends too. The build before that run had broken off at a compile error, and a launcher left over from before the merge would ignore the worker's report and hang just so. That is likely, but not proven.
A second check cut two of five hosts off in turn, so that they reach each other. Both gave up while the job went on. That, and the start during a cut from the ledger alone, [have been fixed since](two-hosts-behind-one-cut-do-not-rejoin.md).
