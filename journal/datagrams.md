# Small reads as datagrams

## The problem

Among 1,000 workers `bench mixed` made 2.3 million checkouts a second, and our mark is 4 million. One checkout in fifteen fetches a
kilobyte from a random worker. [fewer-packets.md](fewer-packets.md) shows that on our VMs a packet costs about 0.14 ms of CPU, whatever its
size. Each pair of workers speaks only every few seconds, so TCP can't put its acknowledgement on the next request, and such a read is three packets.
The first between two workers was twelve, and there are a million pairs.

## The options

| | Packets for a read | Connections of a worker | |
|---|---|---|---|
| A connection for each pair of workers | 3 | 2,000 | As it was |
| Ask one worker of the holder's machine, which reads its neighbour's file | 3: a pair still speaks too seldom | 200 | Not built |
| Pass requests through one worker of each machine | 2 to 3, and two more wake-ups | 20 | Not built |
| **A datagram each way** | 2 | None | **Built** |

Between bare sockets on 8 VMs, 1,000 such reads a second took 0.81 of a core from each machine over TCP, and 0.64 over UDP.

## What keeps it safe

A read of committed bytes changes nothing, so it may be lost or repeated. The simulator repeats one in eight, after a random delay. That is why
datagrams need none of TCP's machinery, and why claims and writes can't use them.

- **Loss.** A call that has no answer after 200 ms is made again on a connection. Only connections decide that a peer is dead.
- **Congestion.** A worker has at most 128 calls under way as datagrams, and never sends one twice.
- **Firewalls.** A host is sent requests only after it has answered a probe, and only while it goes on answering. We first meant to count calls that time
  out. But a slow read is hedged and cancelled after 50 ms, so they would never have been counted.
- **Strangers.** Each datagram has an HMAC, and one without gets no answer. That was not enough: an independent check repeated a recorded request from its own address, and was
  sent the bytes. A request must now show a cookie, the HMAC of its source address and port, which the caller learns from the probe's answer.
  The same check then had the stranger pass its own refusal on to the caller, who adopted the cookie in it. A cookie is now taken only from the port that was probed.
  With `--tls` there are no datagrams.
- **Size.** Only replies of up to 1,200 bytes go this way, so that IP never has to fragment them.

## Measured

`bench mixed` with ten workers on each two-core VM, one run each. The later builds on 32 VMs also have the changes of fewer-packets.md.

| Thousand checkouts a second for each machine | Over TCP | With datagrams (c6918b1) | ... and cheaper connections |
|---|---|---|---|
| 8 VMs, 20 s | 40.0 | 46.4 | |
| 32 VMs, 40 s | 29.6 | 37.4 | 37.0 |
| ... in its first round | 20.0 | 30.3 | 32.7 |
| ... thousand packets sent by the first machine, with the load | 419 | 358 | |

The mark needs 40 on 100 machines, where the hit rate is lower, so **it is probably still missed.** We have not run that size. Two thirds of
the packets are now datagrams. The others are for whole blocks, claims, the writes to both holders, and the connections that those need. The syncs take an eighth of the time.
