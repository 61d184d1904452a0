# Whether a machine can reach the ledger

## The problem

A machine that is cut off from the ledger alone works on, but is missing from the next view change
([the bug](bugs/host-cut-from-the-ledger-still-holds-copies.md)). The first fix, ff9df65c, had every machine read the ledger in every sync.
A read asks two members of etcd, and costs them about 1.4 ms of CPU. So a sync took 82 ms for 35 on 100 pretend hosts, and would have cost etcd
half a second at 400. The least that a sync needs is the root's one swap, at any size.

## Options

etcd 3.4.23 with TLS, one member, 3,000 requests on one connection, each of which finds the server asleep:

| Request | CPU of etcd |
|---|---|
| A transaction that reads, as the ledger's read sends | 1,620 us |
| A serializable read, which needs no quorum | 1,430 us |
| A request for `/version`, which its HTTP server answers alone | 270 us |

The guess was that a serializable read would be cheap. It is not: the JSON gateway costs far more than Raft does.
The rest of this table is derived from those figures.

| Design | Load on etcd at 400 hosts; at 4,000 | Commits may count on a cut host for |
|---|---|---|
| A read in each sync | 0.55 s of each sync; 5.5 s | no time |
| A read by each host every 2 s | 0.3 cores; 3 | 4 s |
| Reads at a fixed total rate, for 0.14 cores | 0.14 cores; the same | 8 s; 80 s |
| **Pings of two members, by 250 hosts a second at most** | 0.14 cores; the same | 0.5 s up to 62 hosts; 3.2 s; 32 s |
| A worker that is cut off reaches the ledger through its peers | none | It would not matter |

The last removes the cause. It was not built: every step of a view change would need a second route, and a generation's links are closed by then.

## What we built

Each machine's first worker pings the two members that its next read would ask, ten times in a lease, or less often on many hosts. If a ping fails it
reads, which also moves its clients on to other members. Every 256th turn is a read too, since a proxy, or a member without a quorum, answers pings.
A sync goes on at once if the ledger has answered within two periods. Otherwise it does what ff9df65c did: it reads until that works, or aborts after a failure timeout.
So the background never aborts anything, and a cut that heals within an epoch costs nothing. Pings are not in the counter `ledger_calls`; the reads are.

`bench sync` with one block, one worker on each pretend host, stores in memory, and all on four cores of a crowded machine. One run each:

| Hosts | 6 | 16 | 48 |
|---|---|---|---|
| Median sync, ms: before; after | 13.1; 6.4 | 26.2; 10.5 | 58.3; 24.0 |
| Slowest 1%, ms | 22; 13 | 65; 48 | 90; 52 |
| Calls to the ledger in a sync | 6.06; 1.03 | 16.1; 1.05 | 48.2; 1.10 |

On 100 hosts, under a heavier load, the new code took 51 ms and made 1.2 calls.
The excess over one call is the root's renewals of its lease, four a second. The growth that is left is the workers' own CPU time, on four cores.

## What it costs

A commit can now pass in the two periods after a cut. If another host is lost before the first commit after those, the two count as lost at once:
the job waits for either, and loses no data. docs/guarantees.md lists that among its assumptions.
`Membership.ShortEpochsSoonStopCountingOnAMachineThatCannotReachTheLedger` holds the bound, and `tests/cluster/test_counts.py` the calls.
