# TLS among hundreds of hosts

## The problem

On 400 two-core machines a worker used about twice the CPU for each point that it used among eight. Jobs on several hosts encrypt by default, and the main
job had never been profiled that way.

A worker kept at most 512 encrypted connections open, because OpenSSL takes 14 KB for each end. But it calls each peer in three traffic classes: 1,197 connections
among 400. The load and the sort visit all peers in turn, and in that order the connection that is closed is always the next one needed. So from about 170 workers on,
more and more bursts began with a new connection: four round trips, and a key exchange of 6.3 ms of CPU for both ends (`bench/micro/transport --tls --mesh`, on a host whose OpenSSL
prefers P-384). By our estimate a load of 3 TB makes 3,700 bursts a worker, each with a claim. That would be up to 45 CPU-s, where the median worker used 94.
**This was found by reading, and is derived.** One host can't run 400 workers' handshakes in a useful time.

## The options

| | |
|---|---|
| **Keep a connection to every peer, and let the cache pay** | Chosen (`TlsBudget`). The cache gives up to 1/32 of itself: 19 MB of 4 GB for 400 workers. A worker of 128 MiB gets only 146 more |
| Ask for X25519, which takes 37 us | Not done. The order of curves is the site's policy, in its OpenSSL configuration |
| Take the keys out of OpenSSL, and seal the records ourselves | It would need no memory, but is cryptography of our own |
| TLS in the kernel | The test machines' kernels lack it |

A worker among 400 still pays for 2,400 ends once: 7 CPU-s with P-384. The caller's half had run under the loop's lock, and now runs outside it.

## Fewer packets and system calls

On such machines the cost follows the packets ([fewer-packets.md](fewer-packets.md)). TLS had sent 80 KiB for each turn of the loop, which ends every second packet of 60,000 bytes early.
And it had read one record of 16 KiB for each system call. Now a batch is encrypted and sent in one go, with `MSG_MORE` between its pieces, and a read takes up to 256 KiB.
Heads no longer get a tag of their own inside TLS.

| Loopback with an MTU of 60,000, on a busy host | Before | After |
|---|---|---|
| `transport --tls --bytes 36000 --depth 32`: `recvmsg` for 6,000 blocks | 18,641 | 2,467 |
| ... CPU us a call, on one core | 65 to 70 | 65 to 74 |
| ... calls of 64 bytes | 4.2 | 3.5 |
| `bench job --workers 4 --tls --steps 1`, with its checks: thousand packets | 62.5, 61.4 | 55.8, 56.2 |
| ... the I/O threads' CPU ns a point | 682, 697 | 683, 722 |

**We expected less CPU, and got none.** A system call is cheap on this host, and the longer reads add a copy. With two idle cores the bare benchmark was even a fifth slower, since the reader now
catches up and sleeps. The change stays for its tenth fewer packets.

## What is left

The cipher is 115 ns of those 690, in OpenSSL 3.0, which lacks the 512-bit AES instructions.

On 400 machines, at da5b19ee, four hosts without a member of etcd had opened 2,000 to 2,300 connections each by the first step, their launchers' included, and about 200 had been reset. So none is opened again and again.
Key exchanges were 1 to 9% of three machines' samples in the load, and none in the sort. The old limit was not run beside it, so the gain at that size is not measured.
