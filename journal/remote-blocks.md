# Blocks from other machines: neither kept on the disk, nor fetched once for each machine

On our VMs the network is ten times slower than the disk, and a count (read-path.md) had said that
copies on the local disk would save 45% of gravity's fetches between machines. So we built two rivals,
both in 7033b28, and removed them in d2eafba.

- **Copies.** Each block from another machine is written, compressed, to a ring of staged blocks twice
  the size of the cache. The ring ends with the epoch, and is given up when the disk is three quarters full.
- **One fetch for each machine.** A hash of the extent picks one of the machine's workers. The others
  ask that one, and it fetches the block into its own cache.

All runs are on 8 two-core VMs with 10 workers each, one after the other on the same machines. A unit is
the size of the points.

| `bench job --steps 1`, caches of 128 MB | neither | copies | both |
|---|---|---|---|
| seconds | 102.6 | 103.4 | 103.7 |
| CPU seconds | 867 | 879 | 897 |
| gravity: seconds | 35.7 | 36.7 | 34.9 |
| ... units from other machines | 0.73 | 0.64 | 0.45 |
| ... copies written, and read | | 0.54, 0.06 | 0.44, 0.09 |
| peak disk over the array | 2.60 | 2.77 | 2.74 |

**The count was right, but for a tree that we no longer build.** Since buckets are cut near the middle of
space, a sweep's blocks fit in the cache, and nine copies in ten are never read. One fetch for each machine
does spare the network a third, but sends each block through one more process, and on these machines
that costs as much (wake-ups.md).

| | neither | copies | one fetch |
|---|---|---|---|
| `bench mixed`, 20 s: thousand checkouts/s | 191 | 183 | 194 |
| `bench read`, Zipf over 4 GiB, prefetched: thousand/s | 25.4, 29.4 | 26.1 | 36.5 |
| ... on other machines | 27.7 | 26.6 | 38.2 |

## What we give up

- **Zipf reads of a small array** gain a third from one fetch for each machine: its ten caches then act as
  one, which holds a quarter of the array. In `mixed`, whose array grows with the job, that is gone
  already on 8 machines. It could be switched on by the measured hit rate of a sample of extents. We did
  not build that. Blocks that everyone wants at once do enter each machine once (hot-blocks.md).
- **Caches that are too small for a sweep.** With 48 MB, gravity took 22.3 s, 18.9 with copies and 17.7
  with both, and the whole job 69.1, 62.5 and 62.7 s. But the load, which fetches nothing, was 8% quicker
  in the later two runs as well, so about half of gravity's gain is probably the machines'.

To be kept, copies would also have needed to give way within the store when real data wants their
slots, and to turn themselves off on one host, where the disk is the limit.
