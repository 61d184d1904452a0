# The launchers' care of the ledger, second design

**Problem.** At 973ad02 looking after etcd took 2,800 lines in 35 files. It read and wrote etcd's private log, had 32
time constants, and ran in no simulator. 23 of its 28 commits were fixes. [ledger.md](ledger.md) and
[old-disks.md](old-disks.md) describe that first design. [docs/architecture.md](../docs/architecture.md#the-launchers)
describes the present one.

## What went, and why it could

| The first design had | Because | Now |
|---|---|---|
| Drafts, adoption, and ledgers that had "vanished" | A store was made when *most* hosts were empty, so a host had to remember every ledger that it had heard of | All hosts must answer. Hearsay is never written down: a host belongs to a ledger only once that ledger has answered it. |
| A parser for etcd's log | To rank members, and to notice a restored disk | The launcher notes the index that etcd's API reports, and keeps a counter of its own in the folder and in memory. That index lagged, so a small reader of the log's end [is back](bugs/cut-member-and-a-silent-host-block-a-start.md). |
| A watch for members that had gone deaf | A stranger could run etcd out of descriptors | etcd listens on Unix sockets, behind ports that check the secret. |
| Barred hosts and learners on trial | A member that was only cut off was replaced on its own host | It keeps its vote, and has it the moment that the cut heals. |
| A second resolver and TLS pump, for IPv4 only | It was written apart from the workers' | Both use `tcp::Socket`, `TlsSession` and `tcp/address.h`. |

**The size missed its mark.** We aimed at half. Counted as the 2,800 were, it was 2,150 lines in 13 files (2,200 in 15 with the mends below), and has
18 time constants. The decisions take 1,200 lines. The seam and its real side take 550, and are the price of the
simulator. A later search for more to remove found only some 30 lines, and the mends below added more than that. What else could go
is a promise: the rebuilding, a start with one host silent, or the notice of a restored disk.

## Where we departed from the plan

The plan had two rules for restarted members.

**"Erase every restarted member, and bring it back as a learner."** That takes a ledger of three down to two voters at
each restart of a launcher, and at the start of every job. We start the member as it is, once a quorum has accepted a
write without it. That quorum holds whatever the member may have forgotten, which is the same reason that makes erasing
safe. A member with an old disk then panics, and is replaced like any that fails. Only this way was built.

**"With no quorum running, start all members, and hold the workers back until every voter's host has answered."** Two
members that are behind can elect each other and overwrite the third, so we hold the members back too, and start only a
bare quorum of the furthest. The planted bug `launcher-all-held-members-start` is that rule, and the simulator catches it within 50
seeds. In the other direction the rule is stricter than need be:

- Four or five voters may go on with one host silent. A commit is on three, and one silent and one old disk still leave one.
- Three voters need a way to go on with one host gone, or every job after that loss would take an operator. Our first
  version vouched only for a member that had been stopped cleanly, which is exact. An independent check showed that this
  promised less than before: one host down and a launcher killed stopped the job. Hence the counter, raised every 20 ms
  (2dbf36a).

## What we tried and took back

**Adding the learner before removing the silent voter** (a9005f2, taken back in d1884a7). A voter that was only paused
could then have restored the quorum at any moment. It passed the simulator. The real etcd failed it: a new member asks
every listed member for its version, and the learner did not start in the 10 s that it was given while one of them
was paused. So on exactly four hosts, a pause and a loss within a second or so could cost the ledger. It is back
now, as the rare case of [another design](#four-hosts-and-a-ledger-that-is-still-growing).

**A guard that no bug needed.** A learner could be started only by the launcher process for which it had been added. The
planted bug that removed this guard was not caught, and it should not have been: the write that precedes any start makes
an empty member as harmless as an old one. The guard went.

**Asking four hosts at random in each round.** It spreads the load evenly, but every question was a new TLS handshake.
With 400 launchers on one machine no worker had started after 100 s. With the same few hosts in every round, over
connections that stay open, they started after 18 s.

## The simulator

`tests/sim/launchers` runs the real state machine on 2 to 12 hosts, against a model of etcd that has Raft's elections and
commit rule, and loses commits as the real one does when members forget. Each seed is a start and six faults, of 31
kinds. It found these:

| Seeds that failed | Cause |
|---|---|
| 3 in 5,600 | Commits assumed that a new term meant *one* lost member. Two leaders in a row were lost before either could report, and the third loss took the quorum. Now each term counts as a loss. |
| 23 in 1,600 | The third voter was removed in favour of a spare that was cut off too. Now the spare must have its vote first. |
| 7 in 2,000 | A new controller reported the followers down before they had found it, so a first loss made a commit wait. |
| 2 in 10,000 | A launcher that woke from a pause reported its new learner with the health of its old member, so the learner was counted as a voter before it ran. |

All 19 planted bugs (`tests/sim/planted/launcher-*`) of that time were caught. Its first breaches were the model's own: two leaders in
one term, and an oracle that took replies in another order for a repeated epoch. So was a later one: the stand-in for a root woke from a pause, lost
its swap, and went on as if its generation had committed.

The real etcd in turn found what the simulator can't: the slow learner above, a killed etcd's socket that kept the next
one from listening, and the handshakes.

## Four hosts, and a ledger that is still growing

Independent checks left two findings, which we at first only documented. Each is now a fault of the simulator, and a test in
`tests/cluster/test_etcd_members.py`. Three of those tests fail with the real etcd at fbbf664.

**A learner that could not start.** Once, a learner failed for 10 s with "cannot fetch cluster info". We blamed the crowded machine, which was wrong.
That job begins with a power loss in its first second. If that strikes after a launcher has noted its learner, and before etcd has written its log, the next
launcher started the member as it would a voter: without the names of the others, so that it can't come back empty. It then exited every second until
the controller gave it up. The logs of that one run were not kept, but this gives the same message for the same 10 s. A learner is now told whom to join at every start.

**Commits with fewer than five voters.** A commit waited only until the ledger would survive one loss, so two paused members could stall a job on five hosts.

| Option | Judgement |
|---|---|
| Every commit waits for all voters | A first loss would make commits wait, which five voters are there to avoid. |
| Launchers start their workers only once the ledger has grown | It misses a host that wakes from a pause, whose workers never stopped. It also delays the start. |
| **A generation's first commit waits for as many voters as it has machines, up to five** | Machines join only between generations, and the root knows how many there are. A voter for which a spare host exists still counts, so a first loss makes nothing wait. |

**A pause and a loss on four hosts.** With three voters, removing a paused one and then losing another lost the quorum for good.

| Option | Judgement |
|---|---|
| Keep three voters, and add the replacement first | Safe, but a new etcd asks the listed members for their list and for their versions, and waits 10 s in each call for a paused one. No option of etcd shortens that. Every pause would hold commits back for 10 to 20 s. |
| Keep a standing learner on the fourth host | Safe and quick, but a new kind of member at rest. Not built. |
| **Four voters** | They survive one loss, as three do. Replacing is one removal, which leaves three healthy voters, so there is no dangerous step. Five hosts that had lost one were in this state already. |

Four voters are worse than three in one case: any two hosts that are out together stop the ledger, where with three voters half of the pairs did.
But two whole hosts that are out stop the job anyway, as they hold both copies of some blocks, and the ledger is back as soon as one of them is.
A ledger can still have three voters and a spare, when a host arrives during a pause. It then takes the first option, and the learner gets 30 s.
The rule that a spare must have reached the ledger lately went, since a learner that has caught up proves more.

**A dead voter that still counted.** After these mends the outside check lost the ledger on four hosts, in `aimed-stores-four`. A host's folder was renamed
away, which kills its member and its worker. The launcher reported the member healthy until its probe timed out, up to 1.2 s later. The job recovered in one
lease, of 1 s there, and committed twice; then a second host was wiped. Three voters had the same gap. A launcher now reports a member down as soon as its process
exits. This still rests on time: the controller, which polls every 200 ms, must report a loss within a lease.
For a host that has left the job it [no longer does](bugs/commit-does-not-wait-for-the-ledgers-tolerance.md).

## A member with a damaged database

An independent check shuffled the blocks of one host's files, and the job stalled for good. That host's etcd exited with "range cannot find rev", and
its launcher restarted it on the same files. etcd then rebuilds its index from what is left of the database, but replays no entry that the database claims to
have applied. So the member had a sound log, a leader and a vote, and was reported healthy, while its keys were old. It tests each swap against its own keys,
so it never catches up. Workers saw the old version and refused it, but asked the same member again, since the call had succeeded.

It is a matter of safety too. Such a member can tell a worker that has seen nothing newer that the record is unchanged, or that a swap has won. As the
leader it can hand its database to a learner.

| Option | Judgement |
|---|---|
| `--experimental-initial-corrupt-check` | It compares hashes at the starting member's own revision, so one that has lost its newest revisions looks like one that lags. A sound member that starts beside a damaged one would exit. Not tried. |
| `--experimental-corrupt-check-time` | Its alarm stops the whole cluster from serving until an operator clears it. Not tried. |
| Confirm every answer with a second member | Adds a round trip to each commit and each lease, and a timeout when the second is paused. Built later: see below. |
| **Erase a member that has crashed** | It never answers from those files, if the others have a quorum. A crash for another reason costs a new member. |
| **Compare revisions** | Finds damage that caused no crash, such as during a power loss. It takes one read of each voter every two seconds, on each voter's host. Only a quorum that is ahead counts, so one damaged member can't have the sound ones erased. |
| **Clients refuse an older revision, and move on** | Costs nothing, and covers the time until the member is erased. |

The last three were built first. `test_a_member_whose_database_has_lost_revisions_is_replaced` gives a real etcd an old database with a new applied index.
Before the mend the member stayed, and a worker's count went back from 99 to 9. The simulator has both kinds of damage, but models only the revision that a
damaged member reports, and not its wrong answers.

### Two members must agree

Those three left a gap. A member that was damaged without a crash answered until it was compared, which takes two seconds, or as long as the
others have no quorum. It could fool any client that had seen nothing newer. We went through the workers' own checks, and none of them helps:

| The member has lost | What follows | Promise broken |
|---|---|---|
| The start of a view change | The old root's swap wins there alone. Workers that have not heard of the view change record the commit and confirm it to each other, since the confirmation proves only that disks have heard the root. A sync returns for an epoch that the ledger has aborted. | Saved; one outcome |
| A commit | A worker that missed the announcement starts a view change there, finds no commit, and drops its prepare record. If both replicas of a block do so, the commit is lost. | Saved |
| The start of a view change | It tells the old root that the record is unchanged. If one other machine of the old generation still answers, the leases go on. | No stale answers |
| Commits, and it leads after a restart | Its controller finds the disks ahead of the ledger, and the launchers demand `--rebuild-ledger`. | The job finishes |

The first three follow from the code. Tests show the false answers that they begin with, and not the rest. The mend has three parts:

- **A second member confirms** each read, and each swap that has won (`ConfirmedReads`). If a write came between two reads, the later one is checked
  at its own revision, so writes can't starve a reader. If two members disagree, other pairs are tried. Any quorum of several voters has two members, so no loss
  that the ledger survives stops this. But with three voters, one of them damaged and one away, the job waits.
- **The record has a checksum,** for a ledger with one member or one URL. This changed the format of its key, so an older store on several hosts needs `--rebuild-ledger`.
- **The controller declares the ledger outdated** only if its own member is level with another voter.

The confirmation can't leave the sync's critical path, because a worker that has applied a commit can't undo it. These are medians of five alternating runs
of `bench sync --blocks 300`, with three hosts on one machine under a load of 50. The ranges are in brackets.

| | The sync, ms | Its step in the ledger, ms |
|---|---|---|
| One member's word | 6.7 (4.6 to 9.9) | 2.9 (2.2 to 3.4) |
| **The swap, then a read of a second member** | 8.7 (8.1 to 11.4) | 4.8 (4.6 to 5.9) |
| The swap sent to two members at once (only a sketch; it doubles etcd's log) | 8.7 (5.4 to 13.3) | 4.7 (3.2 to 16.2) |

Each worker also holds a second connection to etcd, and reads twice as often. That was not measured on many machines.

`damaged_member_test.cc` damages each of three fake members in five ways. Two tests in `test_etcd_members.py` restart a real leader with an old database beside one
sound member. Before the mend, workers won the same counts twice in the first, and the second ended with the demand to rebuild in one run of two.

## What it costs

Seconds until all workers have started, with all launchers on one busy machine:

| Hosts | New store, 973ad02 | now | Next job, 973ad02 | now |
|---|---|---|---|---|
| 3 (two alternating runs) | 2.1, 1.7 | 1.7, 1.7 | 0.4, 0.5 | 0.9, 0.5 |
| 8 (two alternating runs) | 2.2, 1.4 | 2.1, 1.8 | 1.7, 0.7 | 0.9, 0.9 |
| 400 (one run each, under different loads) | 13 | 18 | 2.8 | 8.0 |

Without commits, on 8 hosts, etcd's leader takes 5% of a core as before, and a follower 2% (2.5% before). There are now
four followers instead of two.

On 100 hosts the leader's machine did far more at rest, and the slowest machine sets a job's pace. All launchers had found the new ledger through its first
member, and stayed with it. Percent of a core, for launcher and etcd together, in single runs of 15 s with all launchers on one machine:

| | The leader's host | A follower's |
|---|---|---|
| Before | 22 | 5.5 |
| With `GOGC=100` and two threads (not kept: 25 MiB more), against 21 with `GOGC=25` | 19 | 5.2 |
| Launchers spread over the voters | 19 | 8.8 |
| **That, and hosts beyond the tenth poll less often** | 14 | 6.1 |

## What remains

- A damaged member is believed where there is no second to ask, or if as the leader it has handed its database to a voter that was far behind.
  Both now need the loss of its [checkpoints](bugs/etcd-starts-on-a-damaged-database.md) too. Registrations have no checksum, and members' copies of them are not compared.
- With three voters and one host away, a member that crashes waits for that host, as after a reboot.
- A paused launcher now takes its member out of reach, since it keeps the member's ports.
- The flood that we tested holds idle and half-open connections. One that fills the link, or that makes the launcher
  sign handshakes as fast as it can, was not tried.
- etcd 3.5 and 3.6 are accepted, but only 3.4.23 was run.
- The simulator does not run `EtcdProcess`, the rollback mark, a site's etcd, or a launcher's wait at the end of a job.
