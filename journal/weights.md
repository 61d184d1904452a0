# Weights in place of verdicts

**The problem.** On 400 machines some 35 were slow at any moment, and half of those changed within 30 s. The judge examines one machine at a time, and named nine.
Sparing a machine made it the emptiest, and every writer then sent its backups there, until its disk was full. Thieves read from the machines that they stole from, and wrote back to them.

## What was built

| | Rule | Where |
|---|---|---|
| 1 | Holding little attracts neither backups nor repairs. Only a worker above 1.1 times the *median* is spared. | `Placer::least_loaded`, `Layout::burden` |
| 2 | A machine's slowdown is the time of the job's own calls to it, over the median's. Its weight is (2 / slowdown)², from 0.02 to 1. | `Scales`, `CallTimes` |
| | A backup is offered in turn, and taken with the probability of the weight. A program's wish for an owner costs traffic to refuse, so it holds down to 0.5, and for nobody below 0.25. | `Placer`, `is_worth_using` |
| 4 | A read goes to the other replica on the same ramp, by the ratio of the weights. A hedge toward a far lighter replica waits longer by that ratio. | `Routes`, `Fetcher::quickest` |
| 5 | Below 0.25 a worker leaves its items to thieves, and steals none. At the tail it hands back those that it has begun. Quotas follow the items begun. | `WorkQueue`, `LongLoop`, `SaveGate` |
| 6 | Nothing moves for a machine that joins or returns. Repairs go by weight. Below 0.5 a machine gets the whole failure timeout. A save is due after 30 s. | `Layout`, `MachineWatch`, `is_save_due` |

Three more herds turned up on the way, and `herd_test.cc` has the first two with 400 and 4,000 machines:

- **Means.** With two empty machines in 16, every other holds 1.14 times the mean. So all seem to hold too much, or to fill ahead, and the copies go to the slow ones after all. Hence medians.
- **Turns.** The prototype shunned a machine with some probability, but kept choosing the one with the fewest copies so far. That is the shunned one, so a weight of 1/24 already gave it a full share.
  And once its weight is back, every writer lets it catch up at once. So a turn that is passed over counts as taken.
- **Homes.** A stolen bucket goes back to its home, so a machine that starts empty would never own one. It now keeps what it steals while it is the home of less than half of its share.

## How to measure a slowdown

| Version | | What the trace of the weights showed |
|---|---|---|
| The prototype | Multiplies the weight by the last period's ratio. A delay is the time waited over the calls that ended. | Not run again. Chance adds up, and 32 calls that have just begun look like one long one. |
| A | The ratio itself, smoothed. Each caller has one vote on its logarithm, times its own weight. Tolerance 1.6. | Found slow links and disks in 3 periods. But equal hosts showed 2 to 4.5, weights came back while the job stood still, and a slow machine that answers a few calls in time was trusted again within 5 s. |
| B | Tolerance 2. Recovery is bounded for each vote. Nothing is forgotten while the job is idle. A slow caller does not set the median. | A relapse every 15 to 20 s. A host that all thieves read from reached 8. In the simulator, two of five machines were named when all five had slowed down. |
| C | Only writes show recovery while the job writes, and each relapse slows the next. A machine that carries as much as others at their best is excused. An old median can't make a machine slow. | Quick reads hid slow writes. A starved processor was lost from sight once it got few calls. |
| **D** | The worst kind of call counts, and so do late timers. Slower recovery. | Chosen. Slow processors now stay named, but the job was no quicker for it. |

## On the rig

`bench/stragglers/run.py`, 16 hosts, as time over the ideal. **These are single runs on a machine with a load of 100 on 32 cores, so all times are provisional.** Slow links vary by half. All digests were equal.
The rig had never throttled processors: it looked for the workers only among the children of the launcher's first thread. That is mended, but the figures in where-the-time-goes.md are from before.

Before these changes equal hosts took 43 and 44 s, and sent 131 and 133 bytes a point. Unless marked, the runs had no judge and a backlog of three times the buffers, by switches that are not committed.

| | `link` | `disk` | `cpu` | `mixed` | `moving` | Equal hosts |
|---|---|---|---|---|---|---|
| The mark | 1.3 | 1.15 | 1.15 | 1.3 | 1.5 | 1.03; bytes 1.05 |
| Before, with the judge. Those with * are from the prototype's rig. | 5.8* | 2.8* | 1.7 | 2.9* | 8.5* | |
| Changes 1 and 6 | | 3.3 | | | | |
| With 2 (version C) | 2.2 | 1.34 | | | | |
| With 4 | 1.4 | 1.28 | | | | |
| With 5 | 2.2 | 1.21 | 1.28 | 1.6 | 2.3 | 1.09; 1.00 |
| All, version D | 1.85 | 1.20 | 1.31 | 1.8 | 2.2 | 0.97; 1.02 |
| The same with the judge and the long backlog, as committed | 1.9 | 1.6 | | | | 0.97, 1.04; 1.01 |

Version D ran with a recovery of 0.1 for each vote and 0.05 for an idle period. In the simulator, 44 machines of which four others are slow every 20 s then took 1.56 times the ideal, against 1.41 with A.
So the committed rates are 0.15 and 0.08, which give 1.48 there, and have not been on the rig.

- **Only the marks for equal hosts are met.** Slow hosts cost 6 to 13% more bytes, and `moving` 17 to 30%.
- **Slow links still make the job stand still,** for 12, 11 and 7 s in the run that took 2.2. In the first two, everybody waited for a few writes to a slow host, which were up to 17 s old. That is for resending and moving, and it hides what 4 and 5 gain.
- **With slow disks the load takes 17 to 19 s in place of 10.** Those are the extents that were placed in the three periods before the weights fell. With the long backlog it takes 36 s.
- **The judge still takes slow links out,** which cost two rollbacks and 188 bytes a point. But the step then took 43 s. With the refill it had taken 176 s, and 173 s on the prototype's rig.
- Handing back, the quotas, the patience and the 30 s have no figure of their own: the rig's items take a second, and its passes 20. With handing back forced at random, 29 items of a job were handed back, and its digests were the same.

**A wrong guess:** that a disk which comes back empty before the next commit should not be refilled either. Its copies went to other disks, but a job that then ends without a commit
leaves a map that still names the empty disk, and `verify` calls the store damaged. So such a disk is refilled, as before.

## Departures from the plan

- **A hedge toward a slow replica is late, not forbidden.** The quick replica's connection may be the one that crawls.
- **A save after 30 s waits if items can't be suspended,** until waiting for their ends costs at most 10%. Items of a minute would otherwise make a barrier of each item.
- **Handing back is a switch, `Items::may_hand_back`,** which the passes that write a tree set. It throws through an item without a rollback, which no program was promised.
- **The root and etcd's leader start with the weight 1.** If they are late they lose weight like any other.
- **The judge's findings still cap a weight** while it has strikes, so that "relieved" stays true. That is six lines in `Checkups::follow`.

## Tests that changed

`Repair.ANewMachineGetsItsShare`, `LayoutTest.NewcomersGetTheirShare` and `UnequalQuotas.TheShareOfAnAddedMachineFits` tested the refill, and now test its absence. `AMachineThatHoldsLessDoesNotRebuildEverything`
allows 1.2 times the repairs in place of 1.5, and no longer asks for more. `SavePoll.ItemsThatHoldThroughout...` expects the save after 30 s in place of 100.

## What is left

Items 1 and 3 to 5 below have since been done, and change 5 now goes by the pace: see [pace.md](pace.md).

Built: changes 1, 2, 4, 5 and 6. Checked: the unit tests of those parts, the directed simulations, 800 seeds of the simulator, and the three new planted bugs, which `weights_test.cc` catches.
Of tests/cluster, the files on the store's files, set-aside and live folders, sick, uneven and added hosts, unequal quotas, racks, derived arrays, long loops, full disks, drains and watching pass. The linter has not run.

In order:

1. Merge with the queues for each replica, and measure every case three times on a quiet machine. `Placer::replace` should draw its taker with `takes_its_turn`. Until the backlog is short, weights come too late for the load.
2. Run the whole suite, the sanitizers and the long simulations. Only the last commit has been built: those before it have not been built one by one.
3. Test handing back, and the quotas, through `LongLoop` with a slow machine. Only `SaveGate` and `quota_of` have tests, and the simulator has its own loop. Test the reading past a slow disk of one's own, and `TreeWriter::lacks_buckets`.
4. Run `Weights.DISABLED_...400...`. The test with 44 machines passes narrowly, with 1.48 for 1.5. It has tails of several seconds that are not explained.
5. A thief waits for the answers of all whom it polls, slow ones too. In the step of `cpu`, threads waited for other workers for 19% of their time.
6. A machine that is starved before it has a weight is still given up early. That happened in one run of `cpu`, and perhaps in one of `moving`.
7. Only `Job::for_each` leaves items to thieves. A `share` may stop early or wait in `accumulate`, so a slow worker could wait for it for ever.
8. The fullest disk holds 1.2 to 1.3 times the *mean* on the rig, since slow hosts hold little. The bound is 1.1 times the median, from half of the quota up. An added host evens out only as data are rewritten.
9. Delete the judge. The log's word "sick" and `Checkups::follow` then need a look.
