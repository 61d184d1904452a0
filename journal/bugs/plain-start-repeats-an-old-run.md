# A plain start on several hosts began anew over a run that ac2ff59 had stopped

**How it showed.** Hosts that were brought back with the job's command, after an upgrade, ran the program from its first phase on the half-finished arrays.
They gave no warning.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** ac2ff59 recorded no command, so its run was taken for one of another command, over which a job may begin.

**Fix.** The run may as well be of this command, and then a plain start must not repeat it. So it is refused, with nothing changed, unless the old record
shows that its job ended well. On one host a plain start begins anew, as it does over any stopped run, and now says what it abandons.

**Test.** `Runs.TheUnfinishedRunOfAnOlderVersionIsLeftAloneUnlessAnOptionSaysOtherwise` and `Runs.TheFinishedRunOfAnOlderVersionIsStartedAnew`. By hand, with ac2ff59 on two hosts.

**Cost.** The first job on such a store needs `--start-over`, whatever its command. So does the first after a ledger was rebuilt from an older version's disks.

**Independent check.** ac2ff59 crashed half way on three hosts. This version refused a plain start of the same command, and ac2ff59 then finished the run with the right answer.
