# Why a sync grows with the machines

## The problem

A sync of one block took 22 ms on 8 two-core VMs and 77 ms on 100, with one worker on each. The marks are 25 and 30. On 100, the root's means were: drain 27 ms,
its own prepare 5, the wait for the others' 23, the ledger 18, and the confirmation 10. The sync made 305 fsyncs.

## The critical path

A hop is half a round trip. This is read from the code, for a root whose host leads etcd.

| Step | Hops on 8 machines | On 100 | Waits for the slowest of |
|---|---|---|---|
| The writer connects to the replicas | 0 | 4 | 3 connections |
| Claim and flush | 4 | 4 | 2 replicas |
| The drain's round, up and down | 2 | 4 | **all links, twice** |
| Prepare: a write and an fsync | | | **all disks** |
| Up | 1 | 2 | **all links** |
| Raft, and the second member's word | 4 | 4 | 3 members |
| The confirmation: a write and an fsync in each of two files | 1 | 1 | **all disks** |
| Down | 1 | 2 | **all links** |
| All | 13 | 21 | |

In the benchmark the workers take turns to write. Among 8, a writer soon knows all replicas. Among 100 it has seldom met them.

So the roofline of this protocol, with round trips of 2 ms and fsyncs of 2 ms, is 17 ms on 8 machines and 25 on 100. Between idle VMs the median round trip is
3 ms ([sync.md](sync.md)), which gives 24 and 36. Eight machines are within that range. A hundred took two to three times their roofline, and **the mark of 30 lies within the roofline's range itself.**

The simulator shows what waiting for the slowest does. These are means of 100 syncs that change nothing (30 on 400 machines), with one seed. A hop takes 0.9 ms on average, but
one in 25 takes up to 7. A request to a disk takes up to 0.5 ms, or up to 3. **Messages cost no CPU time there, and no machines share a disk.**

| Machines | 8 | 17 | 100 | 400 |
|---|---|---|---|---|
| Levels of the tree | 1 | 1 | 2 | 3 |
| Fast disks, ms: before; after | 13.0; 12.6 | 15.5; 14.9 | 24.7; 24.4 | 34.0; 32.0 |
| Slow disks | 20.0; 19.7 | 22.8; 22.6 | 32.1; 32.2 | 40.8; 40.9 |
| fsyncs | 24; 14 | 52; 23 | 303; 108 | 1,213; 406 |
| Calls between workers | 30; 20 | 66; 38 | 398; 204 | 1,598; 804 |

From 8 machines to 100, the four further hops explain under 4 of the 12 ms. The rest is the tail of the links' delays. That the same holds on the VMs is an inference.
`bench sync` now reports the quantiles of each step (`steps_ms`), so that a run there can tell.

## What we built: a few confirmers

Every machine recorded each commit in both manifests, and asked two others whether they had. But a commit is safe once any one sync may return. So now only the root's quorum does that,
with any machines that lie between them in the tree. The others hear of the commit afterwards, as a machine's further workers already did. That costs them one hop, so with up to four machines all
still confirm: there the simulator gave 10.8 ms for the old way and 11.2 for the new.

**We had expected this to remove much of the growth, and in the simulator it gains 0 to 6%.** It halves the calls and saves two thirds of the fsyncs, which helps where packets take CPU time or disks are shared.
These are alternating runs on 12 cores and one disk, which other jobs were using too:

| ms | cf3b00f3 | Before | After |
|---|---|---|---|
| 24 pretend hosts with etcd: median | | 23.5, 10.8 | 23.0, 11.2 |
| ... mean at the root | | 37.7, 28.6 | 33.2, 19.5 |
| ... slowest 1% | | 161, 155 | 145, 117 |
| One host, 64 workers on 8 pretend machines: median | 30.4, 13.1, 11.7 | 20.6, 13.7, 10.5 | 16.2, 10.8, 9.1 |
| ... 8 workers | 5.7, 10.5, 14.3 | 9.3, 5.7, 10.1 | 15.2, 6.4, 4.7 |

With 64 workers that is 0.53, 0.82 and 0.77 of cf3b00f3, so **the mark of 0.6 is still missed.** The runs with 8 workers show only the noise. On one host the roofline is three fsyncs in series, of cf3b00f3's seven,
or 0.43 if nothing else took time. In the quietest run the drain, which has no fsync, took a quarter of the sync.

## Not taken

None of these was timed. The savings are counted from the first table.

| | Would save | Why not |
|---|---|---|
| No prepare record on a worker whose blocks don't change | The slowest of all disks, and 95 of the fsyncs | After a power loss such a disk is behind, and counts as empty. Openings, quorums and block reports would all need to know which commits changed which worker. It is the largest gain that is left. |
| One level of 99 children | 4 hops | The root would handle 400 messages in turn, on two cores, and still wait for the slowest link. |
| Connections between all pairs from the start | 4 hops | A job that has sorted has them already, so it would mostly serve the benchmark. A thousand workers would need two million. |
| The drain's round beside the flush ([short-sync.md](short-sync.md)) | 2 hops | It takes nothing from the growth, and replicas would prepare by a second rule, which has had no independent check. |
| The second member's word beside the confirmation | 2 hops | As in short-sync.md. |

## The launchers' and etcd's packets

TCP packets a second between pretend hosts, by the sockets' own counts, in six seconds of a job that sleeps. One run each, with one worker on a host:

| | 8 hosts | 28 hosts |
|---|---|---|
| Between the workers | 1,053 | 3,627 |
| Between etcd's members | 1,031 | 1,287 |
| To and from etcd's clients | 219 | 757 |
| Between the launchers | 163 | 199 |

So on eight hosts, three quarters of the launchers' and etcd's packets are between the members. Those hardly grow with the hosts, and so are a small share of a large job's packets. We take them to be Raft's heartbeats, and the round that each
linearizable read causes: the root's renewals of its lease, and the reads of the status by the controller and the launchers. **They were not cut.** Those periods set how soon a loss is survived.

## The marks of the data path

Nothing was changed there. [runs-of-blocks.md](runs-of-blocks.md) has the roofline and the designs that lost. Two runs each, on 12 cores of a host with a load of about 18:

| | Measured | Mark |
|---|---|---|
| CPU-s a GB, remote read | 1.97, 1.99 | 1.3 |
| ... replicated write | 2.53, 2.73 | 1.6 |
| Cold MB/s from peers, with 16 reads ahead: 3 workers of 16 threads, over 48 workers | 1,658 and 1,349 over 2,497 and 2,050, or 0.66 | 0.85 |
