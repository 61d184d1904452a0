# Hits and misses

At 75078c8 a hit took 28.5, 29.3 and 46.6 ns, against a mark of about 12. Zipf reads with 384 MiB made
73,000 to 81,000 a second, and a miss took about 350 us, several times what the disk and the socket
need. Unless said otherwise, figures are from an idle VM of 32 cores.

## A hit: 29 to 17 or 22 ns

f75be63 made three changes, which were not timed one by one:

- The checkout's 48 bytes were returned through memory and moved twice. Now a hit returns two pointers
  in registers, and a read's release is one inline decrement.
- A power of two of records in a block needs no division.
- The lease's wall clock is read in whole seconds, and finely only in the lease's last second.

Three runs gave 22.5, 16.8 and 19.0 ns (the atomic pair: 4.7 to 4.8), and 16 threads did 12.9, 14.5 and 13.4 times
the work of one. So the mark of 2.5 times the pair is missed, at 3.6 to 4.7. In a profile the cache's
own lookup and pin are over a third, the release most of another, and the clocks a seventh. Dropping one clock would let
a suspended host, or one whose clock was set back, answer from a stale cache, so both stay.

## A miss

**Spinning** (edf485a). A miss at a peer wakes up to four sleeping threads. Now the loop polls for 250 us
after an event, and a waiting thread spins as long, but only while the host's runnable threads are
fewer than 60% of the cores, and never under a container's quota. On two cores it never spins.
Having the waiting thread drive the loop would save a core, but io_uring ties a request to the thread
that made it; that was not built.

**The holder caches for its peers** (f7b1a2d). A block that is asked for a second time in an epoch enters
its holder's cache on trial, and later requests count as uses. A first request does not, so a pass
over the data evicts nothing.

One run each, in turn:

| | neither | the holder's cache | spinning | both |
|---|---|---|---|---|
| Zipf, 384 MiB: thousand reads/s | 68 | 74 | 112 | 129 |
| its p99, us | 854 | 783 | 617 | 566 |
| Zipf, 128 MiB, prefetched: thousand/s | 87 | | | 111 |
| uniform, MB/s | 2,188 | | | 1,788 |
| partitioned writes, MB/s | 1,198 | | | 1,008 |
| interleaved writes, MB/s | 96 | | | 146 |
| the main job: s (CPU s) | 59.5 (525) | 60.9 (524) | | 58.2 (567), 62.7 (566) |

We expected the holder's cache to be the larger gain, since the caches together exceed the array. It
is a tenth, probably because a run of a few seconds ends before 3 GiB of caches have filled: the disk still
reads 1 GB/s. The two rows that fell are within what they did before (1.7 to 2.2 and 0.9 to 1.1 GB/s), and
in a later run with both they made 2,492 and 1,556. **The main job gains nothing, and burns 8% more CPU**
on cores that were idle. It no longer spins: see wake-ups.md.

In a profile of the main job (8 workers, a busy host) the loops' threads take a third of the CPU, half
of that in the kernel, and nothing stands out: copies 2.9% of all samples, checksums 1.0%, sending
4.3%, receiving 2.7%, epoll 3.1%, submitting to the disk 2.9%.

## Hot blocks in full caches

Earlier runs of `bench hot` had shown 9 copies of a block. With the default ten epochs we found 397, about
one for each worker; ba65d16 has that too (221 with 200 workers). By then the caches are full of earlier
epochs' blocks, and a newcomer stays for only seven misses. So workers ask for a block twice, and relays
have evicted what they are named for. Both cases went straight to the holder.

| 400 workers; all but the first on a busy host | most copies of a block | most blocks sent |
|---|---|---|
| as it was | 397 | 2,939 |
| one that asks again is sent to another that has | 54, 56 | 2,444, 2,533 |
| ... and without read-ahead (not kept) | 57 | 2,673 |
| ... and one whose relay fails asks for another, twice | 43, 47 | 870, 998 |
| ... and a block that came by a redirect is kept as if reused | 12, 12, 15 | 561 to 565 |

The last is the real cure, and we came to it last. Its p99 was 18 to 23 ms in those runs, but
42 and 52 in two later ones, against 36 and 39 without any relief: the relief shortens only the median.
The first eight askers are not redirected, so they may still evict the block; the other changes cover them.
What shortened the p99 is in hot-blocks.md.

## Keeping evicted remote blocks on the local disk: the count

We logged every fetch of one gravity step, with 40 workers of 64 MiB on 4 machines. Of 336,000 from
peers, 115,000 crossed between machines:

| | thousands |
|---|---|
| the first fetch of a block by that machine | 40 |
| a block that another worker of the machine had fetched | 24 |
| a block that this worker had fetched and evicted | 51 |

A local copy of each would save the 51,000, for 63,000 more disk writes. Copying at the second fetch
would save 25,000 for 26,000. Sending askers to a worker of their own machine that had the block lately
would save up to 35,000, with no writes. So it is worth building where the network is the limit, and
can't gain on one host. These caches are half the usual size, which makes repeats more common.
Both were built later, and lost: see remote-blocks.md.

Other extent sizes and compression are in extent-size.md and compression.md.
