# Partial cuts

A machine with only some links down goes on registering, and breaks every generation that it is in. One side has to be
left out, and it should be the right one. None of this bears on safety: it only decides who is on a list.

## Which side goes

Counting quarrels can't tell two sides apart while they quarrel only with each other. So from the second abort on, both
call every other machine before they register, and the one that reaches fewer goes. A latecomer does the same before it
knocks. If it can't reach all, it is let in only when the job can't go on without it, and then goes again at its first
quarrel. In the simulator a machine that is cut from the root and one other now costs two aborts, and none more until it is
healed. That should also cover the healed machines whose links were still silent, but we never learned why they were.

## Two faults that a ping does not show

An independent check then cut one of three hosts in two odd ways, with a failure timeout of 2 s.

**The host accepted no new connections,** but could connect out. Once there were over 20 aborts, all three hosts were excluded
in turn, and the first commit came after 110 s. Our test of links pointed the wrong way: the bad host reached both others, and
each healthy one missed a machine, so the healthy side of each quarrel went. For the same reason the bad host always
counted as fit to join again.

**The host dropped packets over 1,000 bytes,** as with a wrong MTU. Heartbeats passed, so each attempt hung until the deadline
for a peer that answers pings and nothing else, which is 12 timeouts. By then the workers that were only waiting for a stuck one had
reached that deadline too, and whoever was first named the accused, often on a healthy host. The test of links found nothing.
Once there was no commit in 150 s.

## What we did

The rules of exclusion did not change. They were given better evidence ([reach.h](../src/cluster/membership/reach.h)):

- **A link is tried with a *probe*:** 16 KiB each way, answered only once the other side has called back. Either fault now
  fails at both ends of a link. So the bad machine misses all others, its opponent misses one, and the bad one goes at the
  second abort. As a latecomer it fails its own test, and stays out until it is healed.
- **An error no longer counts as an answer.** A worker whose probes went unanswered breaks its connections, and its opponent,
  probing at the same time, could take that for a working link. A failed try is repeated until the time is up.
- **When a lane to another machine has had no answer for one timeout, one probe is sent,** without the call back. A busy peer
  answers it as it would a ping. On a bad link it blocks the connection that the pings use, and the old rule for silence does
  the rest. There is no new reason to accuse anybody, and a job whose requests are answered sends no probe.

## What we rejected

| | Why not |
|---|---|
| Every machine tries every link, and the ledger gets the graph | 160,000 connections on 400 machines, just when the job may be overloaded. The call back gives the same answer from two workers. |
| Padding every ping | It costs every healthy job, all the time. |
| A deadline shorter than 12 timeouts | It would abort jobs with slow disks, and still blame whoever waits. |
| Probing on the stalled lane, or a deadline for making a connection | A holder stops reading writes while it has no buffer, and a starved host is slow to shake hands. Both would look like a cut. |

## Numbers

Hosts in network namespaces, with real etcd and a timeout of 2 s, on a machine with a load of 50 to 180. The time is from the
cut until the other hosts had committed twice. The runs before were on three hosts, and those after on three to six.

| | Cuts | Seconds | `rolling back` lines | A healthy host was excluded |
|---|---|---|---|---|
| Large packets, before | 3 | 75, 76, over 154 | 3 to 5 | Once |
| After | 13 | 8 to 18 | 1 to 3 | Never |
| New connections, before | 3 | 32 to 33 | 3 or 4 | Never |
| After | 8 | 7 to 9 in three, 30 to 38 in five | 2 or 3 | Never |

Six more cuts of new connections went unnoticed, as the job needed none. So our own runs did not meet the case of 110 s. The
simulator does: on three machines of one worker it had 14 aborts in 29 timeouts before, and now has two, with each of 25 seeds.

We saw no more false aborts. `bench mixed` with 64 workers on one core had none, before or after. With 170 on one core and a timeout
of 1 s, three jobs had 6, 0 and 4 before, and 3, 8 and 0 after. Over 3,000 seeds of the simulator, workers counted 43,956 aborts
and 590 exclusions before, and 45,910 and 559 after; a seed's faults differ once its messages do.

## What stays slow, or blind

- **The first abort for a host that accepts no connections can still take 12 timeouts.** If the connection for pings exists and
  one for blocks does not, the probe passes. That is the 30 to 38 s above. We had expected the wrong exclusions to be the whole
  cost of this fault, but in most runs this wait was the larger part.
- **Any open list takes a latecomer that is waiting,** fit or not. While a machine is cut, an abort for another reason can therefore
  cost one or two more.
- **A link that passes 16 KiB but no block** still costs 12 timeouts for each attempt. It would take an MTU larger than that.
