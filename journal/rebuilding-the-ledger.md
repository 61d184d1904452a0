# Rebuilding a ledger that has lost its quorum

An independent check lost a whole store to one wiped disk. One of three hosts had been cut from etcd's
ports, so the ledger had two members, and then one of those was wiped. Every block still had a copy.
The same happens whenever three hosts go on with one away. Nothing automatic can mend that, because a
lost disk looks just like a cut link. So `run --rebuild-ledger` takes the operator's word for it.

## Where the record comes from

| Option | Why not, or why |
|---|---|
| The workers' disks | It would also serve two hosts that lose their only member. But the seats, which give the map's workers their names, are only in the ledger, so the disks' format would have to change. And a commit that the disks have only as prepared could never be settled. |
| The best member that is left, restarted with `--force-new-cluster` | It drops the entries that its log does not mark as committed, and a killed member's last entry is usually one of those. The ledger would keep its number, so that old members who returned could be mixed with it. It changes the only copy before anything is checked. |
| A *copy* of that member, only to read the record, which then goes into a new ledger (chosen) | It needs one record appended to the copy's log, which says that all of it is committed. |

Only the last was built. To take the log's tail for committed is safe: it is what raft would do on
electing that member. The copy runs with a secret of its own, so nothing else can talk to it.

## Whether it has the last commit

A commit is in the logs of most members. If only one disk was lost since, a member that is left has it,
and so has the longest log. That is why every listed host must take part.

We had hoped that the workers' own check would catch the other cases, as a disk refuses a ledger that is
older than it. It does not suffice. A disk records a commit only some time after the sync has returned,
and until then has it as prepared, which it drops without a word once the generation is raised. So all
disks are compared with the record before anything is changed:

| A disk has | Then |
|---|---|
| A later commit, or a prepare of a later generation | Refused. |
| A prepare of the record's generation, and half of the members are left | It never committed, since every quorum includes one of them. |
| The same, with fewer left | Refused, unless the operator adds `--drop-unsettled-commit`. To commit it instead would be wrong if a lost worker had not prepared. |

## What went wrong

The first test of the log's tail passed without the appended record too: etcd's database already held the
commit. The test now puts an earlier database back, as a crash within 100 ms would leave it.

## What remains

- If two members are lost at once, and no disk that is left took part in their last commits, nothing can tell.
- Two old members that return are a quorum of the old ledger. We tried it on four hosts: those two ran a
  job on the old ledger, and the other two on the new one, and neither pair said a word of the other. With
  another number the two never mix, and a host that is outnumbered is refused.
- A two-host job that loses the host of its only member still loses its store. A rebuilding on two hosts
  makes just such a ledger, so list three if you can.
- The members are counted by the bulletin, which lags behind a removal for a moment. A removed member
  that is left then counts toward a quorum, and the rebuilding is refused until its folder is removed.
- etcd panics on a copy of a learner. That costs 20 s, and is a refusal only if its log is the longest.
- The steps are ordered so that an interrupted rebuilding can be run again, but no test interrupts one.
  Between the heir's last two renames, its old member would have to be moved back from `etcd.old` by hand.
- All hosts ask all others, which was tried on no more than three. Only etcd 3.4 was tried.
