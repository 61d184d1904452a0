# Moving blocks to and from the disk

## The problem

The main job writes and reads many times its array, so the disk's rate is a floor under its time.
fio had put that rate at about 2.2 GB/s each way on our VM (ext4 on virtio). The store should get
all of it, for little CPU, without ever blocking the loop, with 1,000 workers on one host, and also
where io_uring is forbidden.

All figures are from `bench/micro/store_io`: 16 stores of 64 MiB, blocks of 64 KiB, 32 under way in
each, checksums and syncs included. *Grow* writes to new space, *rewrite* to reused slots. They are
medians of three alternating runs, in MB/s with CPU microseconds per block in brackets. The host was
busy, and runs of one setting often differ by a third: compare within a table, and trust only large
gaps.

## First round: engines and merging

| | grow | rewrite | scan |
|---|---|---|---|
| io_uring, neighbours merged up to 1 MiB | 1360 (26) | 1931 (18) | 2006 (18) |
| io_uring, not merged | 1324 (41) | 1416 (27) | 1457 (22) |
| threads, merged | 1542 (32) | 1741 (25) | 2015 (21) |
| threads, not merged | 1071 (147) | 1460 (118) | 1213 (59) |
| io_uring, merged, one call at a time | 1402 (26) | 1715 (23) | 2017 (19) |
| buffered, written out and dropped at once | 2125 (67) | **3620** (42) | 1680 (69) |

Merging pays, most of all without io_uring. Depth hardly matters when 16 workers share the disk; 16
is kept for a worker that has a disk to itself.

## The limit was not the disk's

The buffered mode, meant as a poor fallback, wrote far faster than fio's limit. The page cache holds
such writes in large contiguous pieces, while a direct request from ordinary memory has a piece for
every 4 KiB. So we guessed that this virtual disk pays by the piece, and tried huge pages:

| | grow | rewrite | scan | random reads |
|---|---|---|---|---|
| ordinary buffers | 1249 (25) | 1518 (20) | 1746 (17) | 1360 (47) |
| the callers' buffers in huge pages | 2184 (22) | 3529 (12) | 4273 (10) | 3086 (31) |
| **copied through one huge page** | 1923 (31) | 3618 (17) | 3721 (22) | 2484 (42) |

Buffers in huge pages are the best on paper. But the transfer pools are only a few MiB, and the
cache lends frames out as scratch by giving their pages back one by one, which breaks huge pages up.
The copy works whatever memory a caller has, so the disk has one 2 MiB page for reads and one for
writes (`ContiguousArea`). That costs up to 4 MiB beside the cache, and in a small main job about 4%
more CPU (113 against 107 and 111 s). On a drive that does not care about pieces it would be a small pure loss,
which we have no such drive to measure.

## Second round, with the copy

| | grow | rewrite | scan | random reads |
|---|---|---|---|---|
| as shipped | 1900 (28) | 3181 (19) | 4582 (18) | 2596 (38) |
| not merged | 1655 (45) | 3005 (23) | 3018 (25) | 2137 (40) |
| merged up to 256 KiB | 1819 (26) | 3364 (21) | 3722 (22) | 2824 (36) |
| threads | 2298 (32) | 3512 (27) | 3780 (28) | 2413 (103) |
| no allocation: writes extend the file | 1550 (44) | 3262 (19) | 3541 (15) | 1984 (46) |
| a sparse file, extended in steps | 2011 (29) | 3281 (17) | 4111 (17) | 2593 (41) |
| `fallocate` in steps of 16 MiB | 2102 (22) | 3367 (18) | 3907 (18) | 2739 (38) |

- Threads move as many bytes as io_uring; what it saves is CPU, above all on small reads.
- Extending writes are the slowest and dearest. A sparse file is as fast as `fallocate`, but learns
  of a full file system only in the middle of a write.
- Fixed large steps would gain about 10% while a file grows, and overshoot a small store's size by
  far more. A step is therefore an eighth of what the epoch has grown so far, or the number of
  writes that are waiting, between 256 KiB and 64 MiB.
- New space is slower than reused space however it is allocated, probably in the host.

## Keeping an extent's blocks together: not worth it yet

With four writers' blocks arriving in turn, taking the lowest spare slot interleaves them, and a
scan falls from 3721 (22) to 2419 (42). So 43d041e set a run of slots aside at an extent's first
block, and that cured it: 4679 (17) against 2500 (37). But in the main job (8 workers of 64 MiB, one
run each) the average read went only from 127 to 132 KiB, and the average write from 217 to 211.
What bounds merging there seems to be how requests arrive, and a825579 took it out again. It is
worth another try once the job asks for longer runs of blocks at a time.

In the same job, giving space back costs about 4,600 hole punches, and makes it allocate 4.4 GB and
not 3.1 GB, out of 13.6 GB written. The peak is the same either way. The host was too busy to show
what that, or the copy, does to the job's wall time.

## With compressed blocks: the cost was in giving space back

Compression made the job's drift slower, though it moved a third fewer bytes. Counting calls showed
43,000 that were neither reads nor writes, where there had been 18,000. Arrays that are written side
by side share the file, so dropping one leaves thousands of short runs, and punching each stalls all
other requests on that file. `bench job --steps 1` on a quiet host, three alternating runs each:

| | seconds | average read, write, KiB | other calls |
|---|---|---|---|
| as at b3efb2a | 23.8, 24.6, 24.7 | 87, 184 | 43,000 |
| a request waits for the one that it continues, up to 256 KiB | 22.1, 22.2, 25.5 | 86, 230 | 45,000 |
| that, and pages set aside for each extent | 20.7, 22.0, 22.6 | 98, 198 | 34,000 |
| no space given back, and steps of 16 MiB | 18.2, 18.5, 18.7 | 87, 190 | 2,400 |

So the size of requests mattered far less than we had thought. Now the longest spare runs go back
first. While the file is in use, one under 1 MiB is followed by a pause of 100 ms, and most of those are
taken again before their turn. A store that is idle or closing gives everything back at once.

Setting pages aside for each extent was then tried again, and was no better than the first time: with
`--steps 2`, 22.3 and 22.4 s against 20.0, 21.1 and 22.8; reads of 95 KiB against 88, but writes of 210
against 277. Neither it nor the waiting was kept. Reads stay short because they are asked for a few at a time.

What is left: in each re-sort the 16 workers still give back 2 GB in about 400 long runs, and soon take
much of it again. On a busy host a worker's file spent about a fifth of that stage in such calls.

## Why four times the points loaded slowly

With 45 GB on the disk the load had got 1.3 GB/s. That is this virtual disk, not our file's growth. fio
alone, writing 44 GiB in eleven rounds of 16 files on a quiet host, got between 0.47 and 2.27 GB/s from
round to round, in slow and fast spells of several rounds. Writing the same files again gave 0.47 to 2.24.

## Smaller things

- Only the loop's own thread submits to io_uring, and outside the loop's lock. The kernel ties a
  request to the thread that made it, and a user's thread may end.
- Each data file is locked as well as the folder. A killed process's requests can outlive it, and
  hold that lock until they have landed.
- A hang is eight looks in a row, each made on time, at which no request has ended. A look that
  comes late starts the count again, so a paused or starved process does not blame its disk.
