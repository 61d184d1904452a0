# A sick host that was needed for its disk was not waited for

**Found by** an independent check that looked for the causes of the failed run on 400 machines, on pretend hosts.

**How it showed.** A job that fits on four hosts took a slow one out. A later phase was tried twice on three hosts, and the job ended with `OutOfDisk`.

**Cause.** The first `OutOfDisk` ended the host's leave, but the view change finished before that host had read the ledger.

**Fix.** `recall_sick_for_good` lists the host's workers as joiners, for which a view change waits.

**Test.** `TheAttemptAfterAFullDiskHasTheMachineThatWasOut` in tests/sim/directed/sickness_test.cc.

**Cost.** If the host has died meanwhile, that view change waits out its window, 3 s by default.

**What is left.** The others keep the copies that they pass to the returning host until the next commit. So the retry needs more room than a job that never lost the host.
With disks that are 81% full, the job of this page fails again, though 0.3.0 finished it: tests/known_bugs/slow-host-that-is-taken-back-does-not-relieve-full-disks.
The first guess was the host's low weight. But the job still failed when the placer ignored the weights once a disk had filled (1 run of 1), and when it always did (2 of 2).
