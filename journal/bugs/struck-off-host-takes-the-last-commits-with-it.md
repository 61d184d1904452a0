# A store opened at an old commit after a host was struck off the list

**Found by** reading the opening's rules, and then shown on pretend hosts.

**How it showed.** Hosts a and b made a commit. Then a died, and b went on with c. Later c was down, and b's disk was lost. A start with `--hosts a,b` went on from a's commit, and saved the later epochs a second time.

**Cause.** A lone witness may open a store if every listed host answers, since the job can have moved only to those. But the list that counts is that of the old job, and the opening knew only the new one.

**Fix.** `ledger.json` keeps the `--hosts` of the host's last ledger. An opening that rests on that rule, and lacks a disk, waits for those hosts too, unless they were drained. It names them, and prints the command for the case that they are gone.

**A test's operator changed.** In tests/sim/launchers/faults.cc the operator struck lost hosts off, and expected that to do. It now follows the printed advice if the store stays shut while a disk is empty.

**The new test's first form** failed now and then. It counted c's dead member as a voter, and so killed a while the ledger had only two.

**What remained** was b's disk being put back, and not emptied: [old-disk-passes-for-the-last-commit.md](old-disk-passes-for-the-last-commit.md).

**Test.** `a_host_that_is_struck_off_the_list_takes_no_commit_with_it` in tests/cluster/test_other_stores.py, and `ALoneWitnessWaitsForAHostThatWasStruckOffWithoutADrain`.

**Cost.** If a job has shrunk to two hosts and one of those loses its disk, it is no longer enough to strike the lost hosts off. That takes `--rebuild-ledger`. The launchers' simulator met this in 2 of 1,500 seeds.
