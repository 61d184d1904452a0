# A shorter sync

## The problem

A sync of one block took 11 ms among 64 workers of one host, and 58 ms among 80 on eight two-core VMs. The marks are 0.6 of that time on one host,
25 ms on 8 machines and 30 ms on 100. [sync.md](sync.md) had found no waste that would explain this, so the chain had to get shorter.

The roofline is two fsyncs, one for the prepare and one for the commit, and five round trips: the claim, the drain, the prepare round, Raft, and the confirmation.

| With one level of machines, and etcd's leader on the root's host | Round trips: before | after | fsyncs in series: before | after |
|---|---|---|---|---|
| Connecting, if the writer has not met the replicas | 2 | 2 | | |
| The claim | 1 | 1 | | |
| The flush | 1 | 1 | | |
| The drain | 1 | 1 | | |
| The prepare, and its round | 1 | 1 | 2 | 1 |
| The swap. Only a ledger in a folder has fsyncs. | 1 | 1 | 0 or 3 | 0 or 1 |
| The second member's word | 3 | 1 | | |
| The confirmation | 1 | 1 | 2 | 1 |
| All | 11 | 9 | 4 or 7 | 2 or 3 |

## What each change gained

Each change shortens one step, so the root's mean for that step tells its gain. They were not timed one at a time. These are two alternating runs of 300 syncs on
four cores of a machine with a load of 100, whose disk was busy too. So only the ratios mean much.

| Change | Step | 8 workers, ms | 64 workers, ms |
|---|---|---|---|
| The ledger's record is written while the workers prepare, and only its head is renamed afterwards | ledger | 8.4, 7.1 to 2.9, 2.3 | 7.0, 5.0 to 2.6, 2.1 |
| Both manifests name the commit at once | confirm | 4.4, 4.8 to 3.2, 3.1 | |
| ... and a machine's other workers hear of the commit only once it is confirmed, which saves them a round | confirm | | 11.8, 10.7 to 5.3, 5.3; but their drain takes 2.3 longer |
| Blocks and record are synced side by side. A worker without blocks looks at its files once, and reads them back ten times a second. | prepare, and the wait for the slowest | 6.0, 5.9 to 4.5, 4.5 | 19.8, 18.8 to 18.1, 18.8 |
| The second member is asked by a serializable read. One run on 8 pretend hosts, with no delay between them. | ledger | 11.8 to 8.2 | |
| The median sync on one host | | 22.0, 19.3 to 12.3, 11.7 | 49.0, 45.0 to 39.5, 41.2 |
| ... and on those 8 hosts | | 30.4 to 22.0 | |

So the mark of 0.6 holds where the chain decides, and **is missed where CPU time does,** as with 64 workers on four cores. That profile is flat: no function has
5%, and a fifth is the benchmark's own reading of the counters, which was again left alone. The kernel here has no netem, so the round trips are counted, and not timed.

On eight two-core VMs with round trips of 2 ms, at d16ff756, a sync of 80 workers took 26 to 27 ms, against 53 to 60 at cf3b00f3. One of 8 workers took 21.5 against 40. That includes
the gain of [reach-of-the-ledger.md](reach-of-the-ledger.md). **The mark of 25 ms is just missed with 80 workers,** and 100 machines were not tried.

## What went wrong

- **Two records at once made a rare state common.** A power loss may now keep only the spare's record. If an opening then undid that commit, the spare would
  go on naming it, and the log would seem to have lost records. The rollback now rewrites the spare first.
- **A write and its fsync for each file, side by side,** let the spare's failed fsync cancel the log's write. Now both are written, and then both are synced.

## Not taken

| | Would save | Why not |
|---|---|---|
| Commits without the ledger: an epoch is committed once all have prepared | 2 round trips, and etcd's gateway twice | A view change may go on with three machines, which need not be those that recorded the commit. It would have to decide the outcome from the block reports, and no worker could be told of an abort before that. |
| The second member's word beside the confirmation | 1 | A disk would record a commit that a damaged member has made up. |
| The same swap sent to two members at once | Less than the serializable read | A follower's write takes three round trips. |
| The drain's round beside the flush: a worker lists the few whole blocks that are on their way, and their replicas wait for them | 1 | It was built, and passed the model and 2,000 seeds, but was not timed on a network. It is the next step. |
| A watch on the second member | The gateway once | It needs a client that streams. |
| Claims and writes as datagrams | 2, between workers that have not met | Neither may be repeated, and a block does not fit. |
