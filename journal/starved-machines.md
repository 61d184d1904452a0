# Starved machines: rollbacks, the sync, and the first hosts

## No rollback for a pause

**The problem.** A machine was [given up after 0.7 s](early-suspicion.md) of silence, unless it had a low weight or its own three watchers had lately seen delays. Hypervisors stop machines for seconds, and a rollback costs 400 machines up to 30 s of work.

**The limit.** A stopped machine and a lost one look the same until one answers. So no pause of 3 s is free unless a loss costs 3 s. A rule can only choose when to pay that.

| | The wait is at least | Why |
|---|---|---|
| Stake | a tenth of the unsaved time, plus 8 ms for each machine | Waiting is then a small part of what the loss costs anyway |
| News | four times the longest pause of *any* machine, which the round of the weights carries. A false alarm counts as a pause of 5 s | A cluster that pauses one machine will pause others |
| Prior | the same, as if a job had begun with a pause of 50 ms for each machine beyond 16 | The first pause comes before any news |

Those pauses are forgotten by half every 30 s. In the simulator (`starvation_test.cc`) one machine in eleven gets a quarter of its time, and another every 30 s. Once in 15 s it stands still for 0.1 to 3 s.
Commits are 30 s apart. The rollbacks are view changes in 120 s, of which a false alarm makes one or two.

| | Before | Stake | News | Both | **All three** |
|---|---|---|---|---|---|
| Rollbacks: 8 machines, mean of 10 seeds | 2.3 | 1.8 | 1.8 | 1.6 | 1.6 |
| ... 44 machines, 6 seeds | 2.7 | 2.8 | 1.7 | 1.7 | **0** |
| ... 400 machines, 1 seed | 3 | 0 | | | **0** |
| Seconds to give a lost machine up: 8 calm machines, commits every 10 s | 0.8 | 0.7 to 1.2 | 0.8 | 0.7 to 1.2 | 0.7 to 1.2 |
| ... every 30 s | 0.8 | 0.8 to 2.5 | 0.8 | 0.8 to 2.5 | 0.8 to 2.5 |
| ... 44 calm machines, in their first 25 s | 0.8 | 0.8 to 2.9 | 0.8 | 0.8 to 2.9 | 2.7 to 4.2 |
| ... 400, after the starvation | 5.4 | 5.3 | | | 5.4 |

The last row shows that the old rule gained nothing in such a cluster: its false alarms had made it as patient, at their price. We had expected stake and news to be enough. But the first pause is most often a long one in this model.

On real sockets, 24 hosts on loopback had a whole host stopped 19 times for 1 to 3 s, half of those the root's or another with a member of etcd. That made one rollback before and none after, in one run each.

**The kernel's word.** On the throttled hosts only the *processes* are starved, and such a host was still given up once or twice a run, before it had a weight. Its kernel had acknowledged the heartbeat, which a lost machine's can't.
So an acknowledgement now ends a silence, and the watcher sends more bytes, to notice if those stop too. That costs a real loss nothing. The cases `mixed` and `moving` then had no rollback, in one run each.
A host whose processes all hang, or are stopped, now takes the whole timeout. Pretend machines on one host share a kernel, and are exempt. The table above is of machines that freeze whole.

On 400 real machines, before that last rule, nothing rolled back but for the machine that was destroyed. It was noticed after 4 s.
`bench failover` on four pretend machines resumed after 0.92 s in one run, as [before](early-suspicion.md): its loss comes within seconds of a commit.

**Left.** Up to 16 machines still pay one rollback for their first sudden freeze, of at most ten times that pause in work. On 400, a loss is never noticed in under 3.2 s, so the old pace can't be back within 2 s there.
A slow first packet was not simulated again: a watcher counts silence only after a first answer, and links outside the tree have 15 s.

## The sync

The tree of 400 machines had three levels of 7, and so 57 inner nodes. A slow leaf delays a sync when it has to act, but a slow inner node delays its slow children in turn.
These are 60 empty syncs in the simulator, with a round trip of 2 ms. A slow machine stands still for up to 18 ms at a time, and runs for a quarter of the time. Messages cost no CPU time there.

| Median; slowest 10%, ms | No slow machine | 35 slow | 35 slow, and never the root or an inner node |
|---|---|---|---|
| Three levels of 7 | 46; 55 | 82; 100 | 57; 66 |
| **Two levels of 20** | 41; 46 | **61; 77** | 52; 59 |

A parent now has 20 messages to handle in turn where the path had 3 times 7, and the path has two such parents. At 50 us a message, that would take about 4 ms of the gain back.
Nobody has more than 32 neighbours, so machines with over 12 workers keep three levels.

**The marks of 60 and 200 ms are missed.** On 399 real machines the two levels took 200 ms, and 689 for the slowest 1%. Three levels were not run on that set, and other sets had given 29 and 92 ms, without encryption. So the real gain is unknown, and may be a loss.
The medians at the root were 77 ms for the drain, 92 for the round of the prepare, and 7 for the confirmation. Of the first, 52 are the writer's checkout, in which it connects to peers that it has not met. Of the second, 10 are the ledger.
A worker's own prepare took 1.3 ms, and 19 for the slowest 1%. So the rest is four hops, and the slowest of 399 disks and wake-ups. The next gains are connections made ahead, and [no prepare on unchanged disks](growth-of-a-sync.md#not-taken).

**Not built: inner nodes and confirmers by weight.** The last column bounds that gain at 9 ms, with a root that can move and perfect foresight. The tree would have to change at commits, while leases and the watch for silence run along it,
and a machine that is starved this finely gets no low weight in a job that only syncs.

## What grows with the hosts

A job that only sleeps, on hosts that are addresses of one loopback. These are percentages of a core over 20 s, in one run each.

| Launcher; etcd; worker | 8 hosts | 100 hosts |
|---|---|---|
| The first host, which has the root | 5.4; 9.9; 2.7 | 9.4; 15.9; 3.0 |
| The other four with a member of etcd | 2.8; 3.8; 1.4 | 4.3; 7.0; 2.4 |
| Any other | 1.2; none; 1.3 | 0.9; none; 1.2 |

An ordinary host spends 2% of a core on polls, pings, heartbeats and vitals, whatever the size. On the ledger's hosts, the [pings of etcd](reach-of-the-ledger.md) stop growing at 62 hosts, and only the launchers' polls of the seeds go on.
**Nothing was cut.** All five together spend 0.8 of a core at 100 hosts, or 0.4% of such a job, and those periods set how soon a loss is survived. For the same reason the inner nodes were left on those hosts. 400 hosts were not measured here.
