# Fewer packets between hosts

## The problem

On eight two-core VMs the main job sent 46,000 packets for each GB, with an MTU of 60,000 bytes. A bare TCP stream sent 25,000, and cost half as much
CPU for each GB. Packets arrive there about a millisecond apart. So a holder woke for each one, wrote a block or two, and replied in a packet of its own.
Each reply freed a buffer or two at the writer, whose next requests then went out as singly.

## What was built first

Both apply only to a connection whose shortest round trip is 0.5 ms or more, so nothing changes on one host or on a fast network.

- **Replies are held** while other requests are open on their connection, or one is arriving. They go when none is left, when there are 16 or they have
  256 KiB, or after a time: four round trips but at most 8 ms for writes, and half a round trip but at most 1 ms for reads. A lone request is answered at once.
- **In the middle of a burst of writes the holder pauses** for a third of that time, and does not wake for each packet.

The alternative was one message for a run of blocks, with one reply. It would send the same packets. But hedges, redirects, relays and the holder's
buffers all work block by block, and each would have needed a form for runs. Holding replies is 40 lines in the transport, and the protocol does not change.

## What was measured

We imitated the VMs with 4 workers of 2 threads on loopback, with that MTU and no segmentation offload. Each socket was paced to 75 MB/s, and told
that its round trip was 2 ms; there was no real delay. The job had 30 million points and two steps, and sent 5.8 GB, its checks included. One run each:

| Thousands | Before | Held replies | ... and pauses | ... and bursts of 16 blocks, not 8 |
|---|---|---|---|---|
| Packets | 197 | 176 | 168 | 169 |
| ... with data | 157 | 127 | 125 | 126 |
| `sendmsg` | 86 | 54 | 53 | 51 |
| `recvmsg` | 265 | 256 | 213 | 215 |
| Submissions to the disk | 91 | 92 | 69 | 65 |
| Switches of threads | 317 | 289 | 292 | 296 |

Longer bursts were not kept. We had hoped for a third fewer packets, but bare acknowledgements take the place of some replies. Without the pacing a whole burst arrives
at once, and holding saves only 3% of the packets. CPU time was the same within the noise, since a packet on loopback is cheap.
This change has not been timed by itself on separate machines, and its limits have since been raised.

## A second look, on the VMs themselves

On 100 VMs, 290 of a machine's 625 core-seconds went to the kernel, interrupts, the tunnel and the hypervisor. To learn what that cost follows, we ran
two threads of arithmetic on each of 8 VMs, and measured how much of their work some bare traffic displaced. These are typical figures of the eight, from one run:

| Each machine sends, and receives | Packets sent a second | Cores lost |
|---|---|---|
| 64 MB/s in messages of 32 KB, each with a reply | 5,600 | 1.25 |
| ... of 256 KB | 2,200 | 0.87 |
| ... of 1 MB | 1,600 | 0.76 |
| 1,000 requests a second for 1 KB, over TCP | 3,000 | 0.81 |
| ... over UDP | 2,000 | 0.64 |
| The disk: 150 MB/s of writes of 256 KB | | 0.06 |
| ... of reads of 64 KB | | 0.18 |

**The cost follows the packets.** One more costs about 0.14 ms, even a bare acknowledgement, and the bytes add about 3 core-seconds for each GB. The disk explains only
about 25 of the 290 core-seconds. Its writes were already merged, to 300 KB on average. Heartbeats and leases are under 1% of the packets.

So we sorted the job's packets by lane and size, and looked at its connections with `ss`. That showed three faults:

1. **Bursts of flushes split, and never joined again.** A writer used each buffer as soon as its reply freed it. It now waits for enough buffers to send an extent's
   finished blocks, makes all their images, and sends them in one call. The holder answers up to 32 together, and waits up to twelve round trips or 24 ms for that.
2. **The receive window stayed small.** Linux starts it below 128 KiB, and widens it under steady traffic, which few of these connections have. Writers waited for it for 40 to 90% of their
   busy time, sent half-empty packets, and on some connections sent a tenth of their bytes twice. Sockets between hosts now ask for 768 KiB. Where `net.core.rmem_max` grants less, they
   are left to the kernel's tuning, as before.
3. **A new connection and its first call took eleven packets.** Linux acknowledges the first ones at once, and the last greeting travelled alone. Now they take six (e1aab14). A machine makes
   about 2,800 connections in a job of one step on 32 VMs.

The job with 144 million points and one step, on 8 VMs of ten workers. The overhead is a machine's core-seconds in the kernel, interrupts, other processes and the hypervisor:

| Each run | Thousand packets | Overhead | Seconds |
|---|---|---|---|
| Before | 126, 119 | 53, 55 | 52.0, 52.3 |
| Whole bursts | 117 | 51 | 49.6 |
| ... and replies to reads held four times as long | 115, 113, 114 | 51, 50, 51 | 49.5, 49.6, 49.8 |
| ... and a buffer of 4 MiB | 101 | 50 | 49.7 |
| ... or of 700 KiB | 97 | 47 | 48.2 |
| As built (fcdcef0), without the longer hold for reads; minutes later | | 44, 47 | 45.1, 47.2 |
| ... with the I/O threads as `SCHED_BATCH` | | 48, 44 | 48.6, 46.4 |
| ... with pauses three times as long | | 46 | 47.0 |

The smaller buffer brought fewer acknowledgements, we think because Linux delays them while unread bytes keep the window from growing. On 32 VMs, with 1.15 billion points, one pair of runs
took 96.8 s before and 93.8 s after, with overheads of 90 and 83. The third change came after these runs. In `bench mixed` it saved a tenth of the packets, and no time that we could show.

On one host of 32 cores any difference is within the noise. In three alternating runs of 9911afe and fcdcef0, the job with one step took 9.3 to 10.4 s and 9.7 to 10.4, and `bench write` gave 1,430 to 1,700 MB/s and
1,330 to 1,440. Workers of several threads were not timed on separate machines.

In a step the write lane is now near what bare sockets need: 94% of its data packets are full, and there are two acknowledgements for five of them.

**Not built: a tighter codec.** By our estimate from the records' fields, the description and the rows after the last whole tile are 3.5% of an image, a base for each tile of 32 records would
save 2% more, and coding the velocities' exponents another 2.5%. The rest is noise. That would be worth 2 or 3% of the job's time on these VMs, before the codec's own cost. It would also need a
new disk format, and a way to heal and compare images of two codecs.
