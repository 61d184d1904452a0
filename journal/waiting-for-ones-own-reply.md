# A waiting thread takes its own reply, and a writer asks ahead

## The problem

A single small checkout that missed cost 130 to 215 us of CPU, for a mark of 30, and a lone claim 220, for a mark of 50. The profile was flat, and tuning had failed twice
([cost-of-a-block.md](cost-of-a-block.md)). So we counted hand-offs. A small read from a peer's disk woke six threads in turn: the holder's thread for datagrams, its I/O thread,
that again for the disk, the asker's thread for datagrams, its I/O thread, and the program's. Three are needed.

## The rooflines

A bare program of 30 lines, 10,000 times each, on a VM of 32 cores (AMD EPYC, virtio disk) with a load of 40. One run.

| us | CPU, at both ends | Wall |
|---|---|---|
| A round trip over UDP; over TCP | 19; 23 | 24; 30 |
| Two threads that wake each other by a futex | 28 | 57 |
| A direct read of 4 KiB; through io_uring and epoll | 29; 37 | 110; 151 |
| A direct read of 64 KiB | 45 | 197 |

So a page from a peer's disk takes at least 48 us here, and one from the worker's own disk 29. **The mark of 30 lies at or below the roofline of such a VM.** A claim's roofline is 23.

## The options

| | |
|---|---|
| The program's thread calls `pread` | It is the cheapest. But a disk that hangs would hold the thread, although the other replica has answered. |
| It runs Asio's context | The I/O thread already sleeps in that epoll set, and can't be displaced without being woken. |
| It stays the only poller between its waits | Peers would wait while it computes. |
| Claims as datagrams, and a UDP port for each thread | Jobs on several hosts use TLS by default, and then have no datagrams. |
| Two epoll sets with `EPOLLEXCLUSIVE` | It relies on the order in which the kernel wakes, and needs edge triggering. |
| **It borrows the descriptor** | **Built.** |

Sockets and rings now wait in an epoll set of ours (`Poller`), which Asio watches. That costs an I/O thread two more system calls for each wake-up. A thread at a `Desk` takes a descriptor out of that set
before its request leaves, sleeps in `poll`, and runs the handlers itself. Each desk has a small io_uring and a UDP port, made at their first use. What is still under way when the thread leaves goes back to an I/O thread.
Signals are blocked meanwhile, for 50 ms at most, since a handler that sleeps would hold up the borrowed connection. The thread for datagrams is gone: an I/O thread reads them, still without the lock.
The protocol does not know of any of this, so the simulator is as it was.

## Asking ahead

`prefetch` with an intent to write asked only for free delegations. Now a range of less than a block is asked for as a lock-ahead, by a claim of no bytes. It can't be refused, and refuses nobody: a rival's claim recalls it.
It took three tries. The figure is how many of 640 announced writes still waited, in the simulator, in 8 extents that four workers share.

| | Waits |
|---|---|
| Each request replaces the lock-ahead, so the next goes only when the last is used up | 67 |
| A request widens the lock-ahead, which stays in use meanwhile | 70 |
| ... and announcements outlast a delegation, which is not given again to a worker that only asks ahead | under 64, the test's bound, for 25 seeds |

We had taken the waits for collisions with the request under way. Most were writes whose announcement had been dropped because the extent was delegated, until another worker's announcement recalled it.
A claim now reports only what it has used of its lock-ahead, and not all of its claims in that span, which for scattered writes grew with their number.

## Measured

Three alternating runs on a quiet VM of 32 cores, against a96aacd9. `bench walk --steps 10000 --writes 0.25`, with workers x threads. Its CPU time includes the stage's sync, the hits, and the misses that take a whole block,
which are a tenth or more. A write's also includes its flush and merge, and only half of the writes need a claim. Medians, with the worst run in brackets.

| | Before | Desks, spinning on idle cores (kept) | Desks, never spinning |
|---|---|---|---|
| 4 x 1: CPU us for a miss | 529 (531) | 336 (343) | 230 (232) |
| ... for a small write | 175 (180) | 135 (144) | 155 (164) |
| ... us that a write waits for its claim; if announced 32 ahead | | 49 (54); 0.7 (0.7) | 114 (119); 2.9 (3.8) |
| ... CPU us for an announced write | | 78 (89) | 91 (94) |
| ... thousand checkouts a second | 22.2 (19.2) | 23.3 (22.2) | 17.9 (17.1) |
| 12 x 1: CPU us for a miss; a write | 627 (703); 234 (290) | | 222 (239); 190 (206) |
| 3 x 4: the same | 505 (532); 241 (256) | | 339 (357); 230 (239) |
| Zipf reads of whole blocks: thousand a second; CPU s for a GB | 78 (67); 7.4 (7.9) | 77 (73); 6.6 (6.7) | 66 (58); 3.5 (3.7) |
| Scans: thousand blocks a second | 43 (40) | | 39 (36) |
| `bench mixed`: million checkouts a second; p99 in us | 1.09 (0.93); 209 (243) | 1.29 (1.16); 151 (165) | 1.29 (1.17); 151 (161) |
| `bench job --steps 1`: seconds; CPU s | 22.3 (23.1); 276 (280) | | 22.7 (23.3); 255 (276) |
| ... with 2 workers of 16 threads | 20.3 (20.6); 295 (304) | | 21.9 (24.4); 302 (322) |

Much of the old CPU time on a quiet machine was spinning. Without it the CPU time of a miss falls by a further third, but a dependent walk and Zipf reads get 15 to 23% slower. Idle cores are free, so threads still spin on them.
Where no core is idle nobody spins. On a host with a load of 70, two pairs of runs at the same moment gave 222 and 191 us for a miss before, and 177 and 173 after, with 40% fewer voluntary switches.

Scans and the job with 2 workers of 16 threads may have got slower: the first in two of three pairs, and the second in all three, by 8 to 18%, where the default shape moved by 10% either way.
We don't know why. So **whole blocks are now left to the I/O threads,** as before, and only parts and claims use a desk. That form has not been timed on a quiet machine. It gives up the gain of the Zipf row, and a part of a miss's.

**All marks for CPU are missed,** and so is that of several threads: four in a worker take 1.5 times the CPU for a miss, and 1.2 times for a write. Only the wait of an announced write meets its mark of 5 us.

## What is left

- Half of a miss is now in user space, spread over some 200 functions with cold caches. Signing datagrams is 4.5%, and `malloc` 3%.
- A thread that finds the lock taken leaves its request to the holder, and loses its desk's gain. A connection can be lent to one thread at a time.
- Nothing here shortens the lock, or the main job's 35 us for a block: that job prefetches, and seldom waits. Runs of blocks in one request were not built.
