# The loop and the transport

A block must cost little more CPU than a bare socket does, since small VMs have two cores. A thousand
workers on one host must be able to call each other on three lanes. And a broken connection aborts an
epoch, so the transport may never break one that has a call open.

`bench/micro/transport.cc` makes the network's figures. All come from a shared 32-core VM with more
runnable threads than cores, so rates vary twofold; CPU per call, over both ends, is steadier.

## Against bare sockets

Requests of 32 bytes, and replies from random places in 2 GiB. "Bare" is a pair of threads in
blocking `send` and `recv`, without framing: once on the idle machine, and once just before our run.

| CPU us per call (thousand calls/s) | bare, idle | bare, busy | ours, busy |
|---|---|---|---|
| 64 B, depth 1 | 44 (16) | 32 (22) | 66 (12) |
| 64 KiB, depth 1 | 58 (14) | 62 (12) | 112 (7.5) |
| the same, 8 pairs | 68 (95) | 40 (166) | 73 (87) |
| 64 KiB, depth 16 | 42 (39) | 52 (22) | 45 (34) |
| the same, 8 pairs | 42 (293) | 42 (186) | 32 (236) |

With calls overlapping we match or beat bare sockets, at 1.8 to 2.3 system calls for each block. One
at a time we lose, by up to twofold. Such a call makes nine: at each end `epoll_wait`, `epoll_ctl`,
`sendmsg` and `recvmsg`, and a second `recvmsg` for the payload. Asio re-arms a descriptor for every
wait; an epoll loop of our own would save two of the nine, and was not tried.

Two choices, each undone in three alternating runs at depth 16 (median CPU us per call):

| | 64 B | 64 KiB |
|---|---|---|
| as it is | 7.8 | 46 |
| each frame sent at once, not at the end of the loop's turn | 20 | 70 |
| reading 256 KiB ahead and copying, not 1 KiB ahead and into place | | 47 |

We expected the copy to hurt. It doesn't show, as it saves system calls. The short look-ahead stays
because a connection that waits for a write buffer has to keep what it has read ahead, and a
thousand may be waiting.

## A thousand workers

Each of 1,000 processes called every one on each lane, for 4 KiB, 32 at a time, with at most 192
connections kept. That is three million connections, and took 44 s at 218 us of CPU each, three
quarters of it in the kernel. No call failed and no backlog overflowed. The largest process had 7
MiB. At the peak the host had 386,000 sockets, in 1.3 GB of kernel memory, and 62 in TIME_WAIT.

- Only the caller closes a connection, as only it knows that no request is on the way. It does so by
  a reset, which is why there is no TIME_WAIT.
- A call that finds all connections busy waits a second at most, and then exceeds the bound. Relays
  call on while they serve a call, so a strict bound could deadlock.
- A connection has no buffers. Keeping 900 ends open in place of a few added 0.2 MiB to a worker.

## Getting in

There are three greetings, each with a nonce and an HMAC chained to the last. Having the listener
speak first would take no longer, but the caller would send its request before it knew who listens,
and any local user can take over a dead worker's port.

Signing the first greeting proves nothing, as it can be replayed. But it sorts real peers from
strangers at once. Strangers are limited to 1,024 and to 10 s, oldest out first. A real peer that is
dropped among them has sent nothing and dials again, so a flood or an overloaded host can delay a
call but not fail it. The limit that *would* fail calls, on peers that owe their last greeting, is
out of a stranger's reach unless it has recorded a greeting. That limit was at first 4,096, whatever
the limit on descriptors, so replays of one greeting could take all that a worker had, and for good.
It is now a share of them.

## TLS

TLS 1.3 with AES-128-GCM follows the greetings, keyed by them, so there are no certificates.

| | plain | TLS |
|---|---|---|
| 64 KiB at depth 16: CPU us per call (thousand calls/s), median of three | 46 (32) | 117 (16) |
| a new connection, CPU us | 250 | 6,100 |
| memory for each end | under 1 KB | 14 KB |

The cost of a connection was a surprise. It is nearly all key exchange, whose curve we leave to the
host's OpenSSL configuration. That of the test host puts P-384 first, which OpenSSL 3.0 computes with
generic code; `openssl speed` does an X25519 exchange there in 37 us. On such a host, TLS does not
suit a job whose workers have more peers than they keep connections (192 on loopback, else 512).

## The loop

**Timers.** Setting and cancelling one takes 39 ns in our own tree behind one alarm. An Asio timer
took 1,200 to 1,600 ns, as the earliest one is reprogrammed in the kernel each time.

**The lock.** User threads take the loop's lock for writes and misses. Here some take it without
pause, while another asks for it every 200 us, as the loop's thread would (two runs each):

| | one hog, 20 us turns: p99 wait, ms | eight hogs, 1 us turns: p99 wait, ms | their turns, thousand/s |
|---|---|---|---|
| `std::mutex` | 19, 32 | 0.2, 0.9 | 524, 489 |
| always through a turnstile | 0.2, 0.2 | 3.7, 5.6 | 432, 468 |
| barge, but queue behind who has waited 500 us | 1.0, 2.0 | 0.9, 0.5 | 634, 657 |
| the same with 100 us (a later run) | 0.7, 1.1 | 3.9, 6.5 | 590, 553 |

The third had no bad case here, and was chosen. It did badly with many threads and long turns, and
has been replaced: see [combining-lock.md](combining-lock.md).
