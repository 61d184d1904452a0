# Fewer packets between hosts

## The problem

On eight two-core VMs the main job sent 46,000 packets for each GB, with an MTU of 60,000 bytes. A bare TCP stream sent 25,000, and cost half as much
CPU for each GB. Packets arrive there about a millisecond apart. So a holder woke for each one, wrote a block or two, and replied in a packet of its own.
Each reply freed a buffer or two at the writer, whose next requests then went out as singly.

## What was built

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
**This change has not been timed by itself on separate machines.**
