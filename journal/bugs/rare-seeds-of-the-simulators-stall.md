# A few seeds of the simulators ended in a stall

Class H. None lost data, and none was seen on real hosts. A change moves a seed's faults, so each cause was traced on a build in which its seed still failed, and most have a directed test in tests/sim/launchers/stalls_test.cc that failed before.

## The launchers

Of 100,000 seeds, 73 failed at 0.3.0. Most of those [were the simulated operator's fault](../openings-never-guess.md). While the changes below were made, 8 of 98,000 new seeds failed.

| Seeds | Cause | Fix |
|---|---|---|
| 72000846, 500006723 | The host that makes the ledger is cut from etcd's ports. It should give way once two others have tried in vain, but it asked only the first eight listed hosts, which were down. | It asks up to eight hosts of its opening. |
| The same, again | It did give way, but hosts after the eighth leave an opening to any earlier host that makes an offer. So it made the next ledger too. | Its status says that it gives way. |
| 400012179 | A host had promised itself to an opening that was abandoned. The others went on with an older ledger, which that promise forbade. | A new rule, below |
| 300008183 | [A drain from four voters to three](ledger-does-not-outlive-its-leaders-crash-in-a-drain.md) | |
| 400014259, 400046179 | [A damaged one of two voters](damaged-member-beside-a-wiped-one-ends-the-ledger.md) | |
| 520017580 | A host made a ledger, and was cut off before anybody joined it. The two others opened the store again, and were then rebooted. Their next opening needed the first host's offer, but that host kept its ledger, since nobody showed it a newer one. | The status has the number of a host's last promise. The only host of a ledger gives it up for a higher number. |
| 510029298, 510031764 | A learner that had failed to start was removed and added again. Its old process, still retrying, took the new id and acknowledged the log. The launcher then started it without files, on which etcd panics. That repeated for ever, in step. | The controller waits up to 5 s for the old process to end. Only the seeds show it. |
| 520003467 | A launcher judged its members by answers that were older than its list, took a new voter for one that had ended, and erased its own member. | It drops the answers if the list has changed meanwhile. Only the seed shows it. |
| 400058868 | The stand-in for workers let a root that was overtaken overwrite the winner's prepare. A real one has lost its view change by then. | The stand-in looks at the ledger first. No check has changed. |
| 400022165, 400053839 | Two jobs with the same list, on hosts that an earlier job has used with another `--dir`. The launchers rightly refuse "two stores", and end just after the simulated operator has looked. | None. These seeds no longer show it, and no new one has. |

Seed 530008328 was the stand-in's fault again, with a swap that was still under way. It now looks at the leader's log too.

**After all this, 3 of 100,000 new seeds fail,** from 540000000 on. 540007349 and 540015956 are the [last step of a drain](../../tests/known_bugs/leaders-crash-in-the-last-step-of-a-drain-ends-the-ledger).
540098196 ends in the [wait for a second listed host](../../tests/known_bugs/replaced-host-does-not-outlast-a-second-loss), with its advice. Why the simulated operator did not follow that was not traced.

**Rule: a host takes a promise back only on its coordinator's word that the opening is abandoned.** An opening takes effect with the coordinator's own promise, which comes last. The process that gives up before that keeps the opening's id in its memory, and tells it.
So no disk that was put back can say so falsely. The promise stays in the host's list, where it can only raise a doubt. If the coordinator has died too, the host still stays out until the next opening.
The planted bug `launcher-kept-promise-is-taken-back` goes by the coordinator's silence about the opening. Seed 4 catches it, by a new check on each host's record. Without that check, 150 s of seeds did not: the quorums hide it until a second fault.

## The workers

These were traced at 0.3.0. In each the product was right, and the simulator's verdict wrong.

| Seed | What happened | Why the verdict was wrong |
|---|---|---|
| 300020383 | Between two commits, one of three machines got an old disk, and another a rotten manifest. The third happened to have all the data, and waited. | One holder of three is no quorum. The verdict allows that wait if two machines have lost disks, but did not count a rotten manifest as a loss. It does now. |
| 400158508 | Two of four machines were wiped, just after two others had been drained. | The same wait. The verdict wanted the drained machines to be members first. It now leaves them out. |
| 400160439 | A sick machine was drained, and the program saw the retry as "a machine is being drained". | Only the words "is sick" counted as explained. The judge has since been replaced. |
| 73000468 | [The simulated program sleeps after each missed error](../checks-0.4-stores.md), and passes the job's limit. | The seed no longer shows it. |

With the mended verdict, the first two pass at 0.3.0 with the same traces.
