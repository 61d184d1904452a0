# A host that had missed all of its job's commits printed a command that repeated them

**How it showed.** One of three hosts was cut off before the first commit. The others saved two steps, and the program then failed on a missing file. The third printed the command without `--resume`, which gave 5 for 3, with exit code 0.

**Found by** an independent check of that fix.

**Cause.** [An earlier fix](printed-resume-undoes-a-start-over-on-several-hosts.md) left `--resume` out on every host that had seen no commit, and not only after `--start-over`. Two unit tests failed at that, and were wrongly changed to fit.

**Fix.** That rule holds only after `--start-over`. The two tests are restored.

**Test.** `Advice.AJobThatHasWaitedInVainIsToBeResumed` in `launch_test`. It judges the printed command itself, for each kind of start.

**Cost.** None. A host that missed all commits still prints no `--resume` if its job had `--start-over`, or if its disks hold an earlier run of that command that did not finish. That was [fixed later](printed-command-guesses-whether-to-resume.md).

**Independent check.** It was made after that later fix. One of three hosts was cut off before the first commit, and the program then failed on the others: on a new store, after a failed run,
and with `--start-over` after a failed run and a site's etcd. Each time the printed command changed nothing and asked, and the `--resume` that it printed gave the right answer.

**Independent check** of the newer form of the `Advice` tests. They keep every earlier cause and check. All four fail if a host that has seen nothing is made to print `--resume`.
