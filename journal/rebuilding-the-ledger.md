# Rebuilding a ledger that is lost

An independent check lost a whole store to one wiped disk. One of three hosts had been cut from etcd's
ports, so the ledger had two members, and then one of those was wiped. Every block still had a copy.
Nothing automatic can mend that, because a lost disk looks just like a cut link. So
`run --rebuild-ledger` takes the operator's word for it. This page is about the launchers' side;
[reopening.md](reopening.md) says how the disks decide where to go on.

## Where the record comes from

| Option | Why not, or why |
|---|---|
| The best member that is left, restarted with `--force-new-cluster` | It drops the entries that its log does not mark as committed, and a killed member's last entry is usually one of those. Old members that returned could be mixed with it. Not built. |
| A copy of that member, with a record appended to its log that marks everything as committed | Built first, and in use until 973ad02. It wrote etcd's private log. It needed a surviving member, so a job on two hosts could lose its store, and it could not help a site's etcd or one host. A commit that was only prepared needed a second option from the operator. One of its steps could not be interrupted. |
| The workers' disks (chosen) | They had to learn to record commits and members. In return one command serves every kind of ledger, and never looks at the old one. |

## The order of the steps

The first listed host gathers a summary of every disk, and plans. Then every host durably forgets the
old ledger, and only then is the new one made. With the opposite order, a crash in between would leave
some hosts on each ledger, and a start without the option could run both.

The plan is made twice, before and after the hosts forget. The first lets a refusal change nothing.
The second is the one that is used, because a host may have been restarted, and run a job, in between.

All hosts used to ask all others. Now they ask only the first, and only the first reads the summaries.

A ledger that is sound is rebuilt too, where it used to be refused. The operator can't know how far an
interrupted command got, so running it again has to work from every state, the finished one included.

## A lost ledger must not look like a new one

A worker with an empty disk makes the first record if there is none. So before any worker starts:

- On one host, the launcher refuses an empty ledger beside a disk that has data.
- In a site's etcd, the host that makes a ledger first writes a key that says so. Every launcher reads
  that key, also one whose disks are empty.
- `--etcd-prefix` used to be the whole prefix. Now the ledger's random number follows it. After a site's
  etcd is reset its revisions repeat, so a paused worker's compare-and-swap could match a new record
  under the old prefix.

## How it is tested

`tests/cluster/test_rebuild_ledger.py` takes the command from the launcher's own message, and runs it. A
preloaded library kills a launcher before each of its `fsync` calls in turn; after each kill the command
is run again, and the array is checked and rewritten. `tests/promises` has the fault `lose_every_member`,
which also interrupts the command at a random moment.
