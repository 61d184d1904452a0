# When to take a slow machine out

**The problem.** The [judge](sick-machines.md) examined one machine at a time. Among 400, of which some 35 were slow and half of those changed within 30 s, it named nine, and its verdicts cost rollbacks.
The [weights](weights.md) need no verdict. So the plan was to delete the judge, if a job beside one bad host keeps its pace without it.

**It does not.** Five pretend hosts rewrite 32 MB in each step, and one falls sick. The figure is the pace from 20 s on, over the pace with that host switched off. The mark is 0.7.
Each is one run, with three such jobs on four cores of a crowded machine. Losses therefore cost less than on a quiet one, and the pace drifts with the load.

| | Loses 10% of its packets | Link of 10 Mbit/s | Disk of 10 MB/s |
|---|---|---|---|
| Weights alone | 0.32 | 0.11 | 0.29 |
| A. Debts, by the weights and the time in syncs | 0.44 | 0.97, out after 20 s | not run |
| B. ... all of the program's waits, and the machine's own calls | 0.32 | 1.04, after 13 s | 1.16, after 11 s |
| C. ... heartbeats in place of its own calls | 0.93, after 14 s | 1.00 | 0.97 |
| D. ... and a test of the link before a return, by bursts | 0.56 | 1.07 | 1.08 |
| **E. ... by bursts and single probes** | 0.83 | 0.70 | 0.79 |

E differs from C only in the return, and its figures follow the load on those cores. Two later runs gave 0.69, 0.71 and **0.46**, while other tests shared the cores during the first half, and then 0.80, 0.76 and 0.75.
In the second, the logs show each host out after about 8 s, long before the measure begins. The narrow link alone on the cores gave 1.15, and its host, once out, used no CPU time to speak of.

Weights move data and items, but every sync needs every machine, and a `share` is not stolen. So something must still take a machine out.

## The rule (`cluster/health/debts.h`)

It is the rule for renting skis: bear a machine until that has cost as much as being rid of it.

- **Lost time** is the part of a period that the median machine's program waits, above one half. It is divided among the culprits, since dropping one of 35 gains nothing. Any other period forgives 0.2.
- **A false alarm,** a failure timeout between two machines that are both still there, counts as a timeout of waiting. It is charged to the end that is a culprit just after it.
- **A culprit** has a slowdown of 3.5 by its weight or by its disk's time for a request, or of 2 by the heartbeats of two watchers.
- **The cost** is 3, which takes longer than a failure timeout, plus 0.05 for each machine of the job, plus 1 for each 100 MB that it holds. An abort also needs half of the unsaved seconds.

So five small hosts drop one after 7 s or more. A machine with 19 GB among 400 must alone stop the job for seven minutes, or in practice never goes.
The exams, the witnesses, the timed transfers, the gauge of the processor and the test of the disk are gone. The ledger's record of who is out stays as it was.

## Wrong guesses

- **That the weights would name a lossy host.** TCP repairs most losses at once, so most calls are quick, and the job's time goes to the few that wait for a timeout. The slowdown wandered between 1 and 9.
  The median of the host's own calls was no better. A heartbeat is a single packet, so each loss shows: the host stood at 2 to 4.7 in ten periods of thirteen, and the others never above 1.3. Heartbeats now run with any failure timeout.
- **That time in syncs is the lost time.** Behind a narrow link the others wait in reads for a third of each step.
- **That a machine could simply return on trial.** In the simulator, a root behind 10 KB/s came back and held 48 machines up for 170 s, before any of them had caught up and could take it out again.
  So a machine first sends 3 MB in bursts. A host with 10% loss passed that (D), for the reason above, so 64 single probes follow.
- **That a machine is back once its leave has ended.** Until the next commit admits it, a second one could be taken out, which left three of five. The judge had the same gap.
- **That the weights need no help from the heartbeats.** A link of an eighth of the speed answers the few calls that it still gets almost in time. In the simulator its slowdown settled at 3 to 4, where it took items again, while its heartbeats were 2 to 10 times late.
  Merely to stop its recovery changed nothing. So late heartbeats now count as evidence, for a machine that is already below the weight 1. Two such links among eight then ran 6 items for 11, and 44 machines of changing speed took 83 s for 82.
  One run each on the throttled hosts then gave 1.27 times the ideal for `mixed`, and no rollback there, in `link` or in `moving`. In `mixed` one sound host was named too, late in the step.
- **That the rounds see all lost time.** A root with 20% loss was once silent for a whole timeout. The rollback broke the round off, so those 6 s were on nobody's account, and the repeated work even forgave debt, since nobody waited in it.
  So the machine that had cost most went last. In 2 of 150 seeds of `AMachineThatLosesPacketsIsOutUntilThatEnds` it was still in after 20 s: exactly the two with such a rollback. The weakness was old, and a shift of the schedule brought it into the test's three seeds.
  To charge the false alarm mended one of the two. In the other the debt fell due while the copies were still being counted, which allows no abort, and it then had to wait for the next sync. So a debt that is due is now collected in any period in which the machine stands out.
  With both, 600 of 600 seeds pass, four of them with a false alarm. The median is about 10 s. The worst is the test's own seed 3, at 19.9 s of the 20: its debt stood at 3.17 of 3.25 when the silence began.

## What is lost, and left

- A processor that is slower but never stalls has no symptom but its lateness at syncs, which more work has too. Thieves take its items, but it sets the pace of a `share`.
- An early suspicion that proves false is not charged, and a round that takes longer than two periods still counts as two.
- The test of a link is absolute: 40 Mbit/s without a stall. A link of 400 Mbit/s among far faster ones passes it, and must fail a trial.
- A slow disk or processor is tried again after 60 s, then 120, and each trial costs about 10 s.
- A machine that carries 50 MB/s is excused its late heartbeats. A hot machine on a slower link with long queues is not, and no test has that case.
