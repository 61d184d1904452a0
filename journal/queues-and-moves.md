# A queue for each replica, with resending and moving

## The problem

On 400 machines everybody waited two minutes for one TCP connection. After some losses BBR's estimate was 257 kbit/s, with 1 MB unsent, and both ends were idle.
An extent's replicas were final from its claim on, one queue and one pool of buffers served all replicas, and a call stayed on its connection for ever.

**The rule:** one slow machine, or one slow connection, delays only the bytes that must pass through it. Speed is a hint, and never decides whether data are safe.

## Resending (`rpc/resender.h`, `flow_judge.h`, `call_log.h`)

**What is judged.** Four times a second, for each busy connection to another machine: the bytes acknowledged and received. A connection is *backed up* if bytes that were unacknowledged
at the last tick still are, while the peer's window is open, or if it has stayed in the middle of a reply. It crawls if it then moves under 1/32 of an even share of the most that this worker's link
has carried, within 64 KB/s and 4 MB/s. One second of that is enough. A connection on which blocks are awaited and nothing moves gets five.

From one end, a collapse can't be told from a crowded link: on the throttled hosts a slow link gives each of 15 senders 66 KB/s, and the crawling connection has 50. The new connection is the test.
Each successor gets twice its predecessor's time, so futile replacements are few, and a large message gets through in the end.

| Choice | Taken | Why not the other |
|---|---|---|
| Close and then dial, or dial and then close | Dial first. The finished handshake is the proof that the peer lives. | A ping can't prove it if the control connection is the one that stalls. And behind a firewall that lets only old connections through, closing first would turn slowness into an abort. |
| Resend in the transport, or above it | Above, in `rpc/` | The simulator replaces the transport, so it would not have tested the numbering. |
| Number only writes, or all calls | All but fetches, pings, probes and watches | A claim, a steal or a round must not count twice either. |
| One watermark of ended calls | A watermark, and a list of the few calls that wait for a program | A round can stay open for minutes, and the receiver would keep every later reply meanwhile. |

Each copy of a request says how often it has been resent. Without that, the delayed first copy would take the reply away from the second.

**Wrong guesses.**
- Patience was first kept for each peer and traffic class. The simulator then aborted in 3 of 600 seeds, where several connections to one peer stalled in turn: the doubled waits added up to the failure timeout.
  Patience now passes only from a connection to its successor, and a control connection on which nothing moves is never waited for longer.
- A crawl was first four slow ticks in a row. On the throttled hosts the connection at 50 KB/s then outlived six moves, and the case took 1.15 times the ideal. The likely cause is acknowledgements that come in bursts,
  so the judge now takes the mean since the backlog began.

## Queues (`data/write/flights.h`, `dirty_blocks.h`)

A replica on another worker may leave a quarter of the buffers unanswered: half with three machines, and all with two, since nobody else could use the rest. Further blocks for it wait in its own queue, which reopens at half the window,
so that blocks still leave in bursts. The program waits once the backlog exceeds what the worker has lately flushed in two seconds. That rate outlasts epochs.

Blocks that are held back must not count as pressure on the cache. They would push out the unfinished blocks behind them, as parts.

## Moves (`data/write/mover.h`)

A replica is *stalled* if a block has waited for it for eight ticks, and four times as long as for the last few other replicas. The second condition keeps a writer whose own link is slow from moving everything.
The writer then shuns that replica for a failure timeout: each extent that may move does so before its next flush.

| How a move could go wrong | Rule | Planted bug |
|---|---|---|
| The sync returns with one copy | Blocks in flight are redirected, and delivered ones are copied from the replica that stays. Both count as in flight, so the drain waits for them. The root checks each final placement. | `move-without-delivered-blocks` |
| The taker lacks committed bytes | Only extents that are new or wholly rewritten move. | `move-without-committed-bytes` |
| ... or parts that the Outbox has sent, or will send, to the old replica | An extent of which a part has left stays. | `move-after-parts` |
| A second claimant gets the old replicas | Only a delegate moves, and its answer to the recall carries the placement. | `move-without-delegation`, `move-not-in-recall` |
| A delayed write lands on a newer one; an accumulation counts twice | Numbered calls. No extent returns to a replica that it has abandoned. | `resend-delayed-write-lands`, `resend-carried-out-twice`, `move-back-to-abandoned` |
| A late write reaches a replica that is preparing | It is refused from the start of `Merger::finish` on. | `move-late-write-staged` |
| The abandoned replica commits half an extent | The store drops what is staged in an extent that it will not hold, as before. | `move-abandoned-blocks-kept` |
| The abandoned call holds its buffer, or causes an abort | A connection is closed when its last write is cancelled in mid-message. A replaced one is no lost peer. | `resend-counts-as-lost-peer`; the buffer has a test in `tcp_test` |
| All flee to one machine, or move for ever | The taker is a random partner of the replica that stays, and not slow, crowded or shunned. At most two moves. | `move-again-and-again` |

The plan had a recall wait for the move. It need not: the move is decided in one step, with no wait in it, so a recall sees it either not begun or decided.
The copying that follows touches only blocks that the mover has claimed whole, which no later claimant can write.

Each of these bugs, and `queue-without-window`, fails its test in `tests/sim/directed/{moves,resends,queues}_test.cc`.

## What the job waits for

Each worker reports its oldest call to another machine, if that is over a second old. The cause is the *link* if the connection is backed up, the *disk* if a read or write has arrived and pings are answered, and otherwise the *worker*.
With two slow disks on the throttled hosts, 206 of 236 reports named one of those two, and the disk. With two slow links, 130 of 211 named one of the two links, and 19 the right machine with the wrong part.

## Measured

`bench/stragglers/run.py`, 16 hosts, without weights, and with the judge of sick machines still there. **All times are provisional:** the machine had a load of 70 to 140 on 32 cores, and the runs had the lowest priority.
All runs had the same digests.

| Case | Before | Now | Mark | Now, in detail |
|---|---|---|---|---|
| Equal hosts: seconds, in three pairs of runs side by side | 98.9, 50.2, 102.1 | 95.0, 51.9, 104.9 | 1.03 | 0.96, 1.03 and 1.03 times. Two later runs without a twin took 56.8 and 46.5 s. |
| ... bytes sent for each point | 132.2, 130.7, 130.4 | 136.1, 133.5, 134.2 | 1.05 | 1.02 to 1.03 times. At most one connection was replaced, and nothing moved. |
| `connection`, over the ideal | 1.53 here, and 2.3 to 3.5 earlier | 0.92, 1.02 | 1.1 | By resending alone: 1 and 3 connections replaced, no move. Before the judge took means: 0.73 (its equal run was starved) and 1.15. |
| `disk` | 2.8 earlier | 1.87 | | By queues and moves: 1,245 moves, 1,819 blocks copied, 10% more bytes, one connection replaced. |
| `link` | 5.8 earlier | 2.05 | | 656 moves, 172 connections replaced, 3 rollbacks for "sick" hosts, 47% more bytes. |
| `moving` | 8.5 earlier | **2.77** | 1.5 | 584 moves, 125 connections replaced, 2 rollbacks, 36% more bytes. |

"Earlier" figures are of release 0.3.0, and were not run again. The last three rows are one run each, from before the judge took means. The queues were not measured without the moves.
Why equal hosts send 2 to 3% more is not known. The numbers in a request's head are far too few bytes for that, so more stealing is the first guess.

`moving` misses its mark. A move only begins after two seconds, each writer has to learn of a slow replica by itself, reads still go to slow owners, and the judge of sick machines rolls the job back.
Those are the tasks of the weights.

## What is left

The merge with the weights, and moves off the writer's own disk, have since been done: see [pace.md](pace.md).

**Built and checked** in the simulator, in unit tests and on the throttled hosts: all of the above. The simulator draws three new faults, none of which may cause an abort by itself: `crawling_connections`,
`stalled_connections` and `held_writes`. One exception was added with them. A crawl is never undone, so the judge of sick machines may take its machine out (`FaultKind::lasts`): that judge's test of a link ends after 480 ms,
before the connection is replaced. The exception should go with that judge.

These pass: 2,000 seeds, 200 with checkpoints, all directed tests, and five of the tests of the promises on real sockets.

**Not checked:** most cluster and promise tests, Python, sanitizers and `simulate_pages`; the planted bugs against random seeds; the cost of numbering for small claims, and of the smaller bursts on fast links.
The first three commits of the series were only compiled in part. Nobody but the author has tested resent and moved writes.

**Next, in order:**
1. Merge with the weights, and run `moving`, `mixed`, `lossy` and `equal` on a quiet machine. `Placer::replace` passes over whoever `is_spared`, and should draw among the rest by weight.
   Add it to the tests of herds at 400 and 4,000 machines. A write that a move cancels must still count against its replica's weight.
2. Run all of the tests above, and an independent check of the promises under faults.
3. The `Outbox` still waits for all replicas of a batch, so one stalled replica delays every *part*, and a whole block that follows its own parts. Resending covers it, but queues and moves don't.
4. The caller's reset is all that frees the buffers which a replaced connection holds at the peer. If a path drops every packet of that one connection, they stay taken until a view change. The successor should name its predecessor to the peer.
5. An extent never moves away from the writer's own disk, and an extent of a derived array has no second replica to copy from.
6. The waits are in the status and the progress line, but not in the metrics or the report. A worker's own disk is never named, and a starved processor counts as the disk.
