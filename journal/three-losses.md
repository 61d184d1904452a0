# Three hosts lost in turn, and the other marks of failures

**The question.** `bench job --steps 12` on 8 pretend hosts, three of them lost in turn and replaced, should take at most 1.3 times a clean run. `tests/promises/time_losses.py` now runs that.
Each figure is one run, on 20 of 32 cores that other work used too. Nothing was changed for speed.

| | Load | Measured | Mark |
|---|---|---|---|
| Three losses; 16 MiB caches, 3.8 million points, stores in memory | 7 to 21 | 49.4 s against 34.0, or **1.45,** with the same digests | 1.3 |
| A drain of 3 of 12 hosts, 1,141 MiB on one disk | up to 56 | 11.1 s against 3.2 for `dd`, or **3.5,** with no abort | 2 |

**Both marks are missed.** Each loss added 5.1 s to a job so short that it met one every 8.5 s. We did not split that time. It includes noticing, the repair, work on seven hosts, and for two of the losses a new voter.
At that cost a clean run of 51 s would meet the mark, but that is arithmetic: the load also rose between the two runs.

In the drain, the slowest worker copied for 8.9 s. [Its copies go block by block](draining.md), and that is where to begin.

**A second run, with 32 MiB, gave no figure.** Its last added host never joined, found etcd's ports closed, and exited with 1, which ended the script. The job had ended 10 s after that host's start, while it was still waiting for the ledger.
It had logged that few of the listed hosts answered, of which three were silent. That wait may also be part of the 5.1 s.

**`mixed`,** on four workers of 64 MiB at a load of 6, with one of them stopped: it was given up after 0.7 s, the recovery took 0.12 s, and 2.1 s were lost in all.
The status was read before the next commit, so it had none of the checkouts after the loss. For those, for a killed Python worker and for a second lost voter, [the earlier figures](early-suspicion.md) stand.

**`OutOfDisk` at 93% of a quota** had been put down to kills. It also comes with no fault: the manifest's files had grown to 904 KiB of 21 MiB. It is a known issue.
