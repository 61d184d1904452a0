# Runs of blocks, and a big worker's connections

## The problem

On eight two-core VMs the I/O threads took 15% of the main job's samples, and there a system call or a switch of threads costs several times what it does
on a large host. Frames of one turn already left in one `sendmsg`. But the receiver made a `recvmsg` and took a turn of the loop for each block, and on a
slow link woke from a timer every few packets. And one worker read about 15,000 blocks a second from a peer, whatever its threads.

**Every figure here is from a host of 32 cores with 20 to 250 runnable threads.** Counts are firm. CPU times are comparable only between alternating runs, and
are higher than on an idle host. Rates show little.

To imitate the VMs, four network namespaces were joined by a relay in user space: an MTU of 60,000, a round trip of 1.4 ms, and 150 MB/s for each sender.
The job had 16 million points and one step, on a worker of two threads and 400 MiB in each. With its checks it sends 1.8 GB.

## The roofline

Of the I/O threads' 11.7 s, 2.0 were the codec, 0.6 checksums, 0.9 tags, about 1.3 copies in and outside the kernel, 2.4 the rest of the kernel, 0.9 `malloc`
and 3.2 the protocol. So the work on bytes is about 4.5 s. The protocol's share is flat, and is misses of the processor's cache: a block has some twenty coroutines,
and they are cold when its answer comes. About a quarter of that share is calls between workers, and the rest the store, the disk's queue and the cache.

## Where a run is made

| Option | |
|---|---|
| One `Write` for many blocks, in one buffer | The holder needs each block on a page boundary. That takes 6% more bytes on the network, or a copy. Not built. |
| One `Write` with many buffers | The holder must find them all at once, though its pool may be smaller than the writer's. Reads would need a second design. It would save about 1 s of the 11.7 more. Not built. |
| **A run of frames: all heads first, then all payloads** | Chosen. It serves reads, writes and parts alike, and each frame keeps its two tags and its checksum. The protocol and the simulator don't change. |

The receiver reads a run into place with one call, checks it off the loop, and hands it over in one turn. So its blocks merge at the disk, and their replies share a packet.
A run of writes waits in the kernel until 640 KiB of it are there (`SO_RCVLOWAT`), and holds no buffer meanwhile. That replaces the pauses of
[fewer-packets.md](fewer-packets.md).

## What each change gained

| I/O threads; one run each | Before | After |
|---|---|---|
| Runs: thousand system calls; of them `recvmsg` | 247; 73 | 146; 17 |
| ... thousand switches; requests to the disk | 58; 33 | 37; 28 |
| ... the kernel's seconds over the codec's, which cancels the host's load | 1.66 | 1.45 |
| GHASH with 256-bit multiplications: seconds for tags | 0.9 | about 0.6 |
| Free lists that grow with the cache: libc's seconds over the codec's | 0.80 | 0.64 |

[huge-pages.md](huge-pages.md) had declined a GHASH of our own. It was written in 891215fd because it can be checked entirely: the tags are the same AES-GMAC, AES and the pad stay
OpenSSL's, and a test compares the two for every length up to 2,100 bytes and for some longer ones. It made 12 GB/s on this busy host.
**It was removed again.** It saved under 1% of the job's CPU, which does not pay for keeping cryptography of our own. The figures below include it.

| All three, in alternating runs with three seeds | Before | After |
|---|---|---|
| CPU seconds of the I/O threads | 11.7, 12.1, 11.6 | 10.6, 10.8, 11.9 |
| Thousand system calls | 254, 248, 254 | 162, 155, 166 |
| Thousand switches | 62, 59, 59 | 41, 38, 41 |
| Thousand packets between workers | 52.1, 51.6, 51.6 | **55.7, 53.7, 54.8** |
| ... bare acknowledgements | 13.0, 12.8, 12.8 | **15.9, 15.5, 16.0** |
| The job's seconds | 14.2, 14.0, 13.4 | 14.8, 13.9, 18.9 |

The host's load was rising in the last run, whose computing was slower too. On the eight VMs the main job took 103 s at d16ff756 and 111 s at 24c037ee, one run each,
but other changes lie between those too.

**The price is acknowledgements.** Below its low-water mark, Linux acknowledges every second packet. We tried to win those back, with a job of no steps, one run each:

| A run is awaited by | Thousand acknowledgements | System calls | Switches |
|---|---|---|---|
| The low-water mark | 6.1 | 92 | 23 |
| A timer of up to 5 ms | 5.3 | 115 | 29 |
| ... with the window clamped meanwhile | 5.0 | 115 | 28 |
| ... and Reno in place of BBR | 4.6 | 104 | 26 |

The mark stays: it adds no delay, and suits fast links too. On VMs whose every packet crosses a tunnel, the timer may be as good.

## Big workers

The stall had been put down to the loop's lock. A profile by thread showed first that only four of the holder's eight I/O threads worked: a worker opened
as many stripes as its threads divided by the job's peers. In a large job that is one. Stripes are now opened when a peer's are all busy and threads are idle.
Workers of two threads open none, since there they split bursts and cost 3% more packets. Then a thread's round was limited to one long system call, and a run of reads to eight.

| MB/s from peers, with 16 reads ahead; 24 cores that others kept full | |
|---|---|
| One worker of 16 threads, before | 661, 642, 663 |
| ... with runs, the wide hash and stripes on demand | 858, 702, 718 |
| ... and one long call to a round | 777, 864, 901 |
| 16 workers | 930, 954, 995 |

Without prefetching nothing changed: 473, 374, 461 before, and 466, 367, 437 after, against 479, 424, 385 for 16 workers.

**That ratio of 0.9 does not show that the mark is met,** because the busy host holds the 16 workers to a third of their rate. The lock is the next limit. By a profile, a block takes 30 to 50 us
under the asker's lock, as its state moves from core to core, and 0.85 of an idle host's 45,000 blocks a second leaves 26.

**Built, and removed: a resident thread** that keeps the lock while many compete for it, and so keeps that state in one cache ("Try a thread that takes over a contended loop").
It gave 741 and 744 MB/s for 680 and 725, which is within the noise, and with blocks of 8 KiB 131 for 160 in a profiled run. On this host threads wait for cores and not for the lock,
so it was seldom invited. It deserves a run on an idle host. Prefetching the next frame of a free list gained nothing either.

## The marks

| | Before | After | Mark |
|---|---|---|---|
| CPU-s a GB, remote read: `bench read --pattern peer --prefetch 32`, three workers of 32 MiB | 1.80, 1.93, 1.74 | **1.70, 1.72, 1.87** | 1.3 |
| ... replicated write: `bench write`, two workers | 2.17, 2.43, 2.63 | **2.16, 2.29, 2.51** | 1.6 |
| One worker of 16 threads over 16 workers | 0.69 on the busy host | 0.88 there; not measured on an idle one | 0.85 |

Both marks of CPU are missed, and neither figure has moved beyond the noise. On loopback, system calls were a small part of that cost. What is left of a write: the protocol and `malloc` about 30%; the kernel 30%; tags and checksums 12%;
the copy of a block that does not compress, 10%; and zeroing and filling the block, 7%. That copy could go if a frame that is being sent were copied only when the program writes to it again.
The main job's blocks all compress, so it would gain nothing. The protocol's share needs one coroutine and one request to the store for each run.

In the namespaces, the launchers and etcd took 0.07 of a core on each host, made four times the I/O threads' switches, and sent a quarter of all packets. That was left alone.
