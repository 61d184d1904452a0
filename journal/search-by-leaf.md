# The search, one leaf of queries at a time

The search for 8 neighbours took 403 ns a point, a tenth of the main job's compute thread, for a roofline of 60. [Earlier work](search-and-sort-kernels.md) had found its profile flat.
**It now takes 0.77 of that with AVX2 and 0.74 with AVX-512,** with the same answers.

Figures are for 2.5 million of the job's points in memory, on a crowded Zen 5, with the rivals at the same time on one core. The ratios vary by 0.05 with the load on the memory.

## The problem

With AVX2 a pack of 8 queries tested 33 boxes, compared all its queries with 18 groups, and inserted 62 points. That is hardly less than a pack of 16 does, since the halves of a group were not compact.
And a batch made all its packs, searched, and then measured in float64. So its 4 MiB of keys and copies passed through memory three times, and measuring mostly waited.

## Each change

| Change | Against the row above, AVX2 |
|---|---|
| A leaf gets its packs at its first pair, and is measured after its last. The next leaf reuses the memory | 0.84 |
| A group is compared only with the queries that its box is near, and the first bounds come from the groups nearest to the pack. A label names a point, not a group | Not measured alone. It lets the next row pay, and leaves half as many queries undecided |
| A group's queries are sorted along its widest axis | 0.95 |
| A search that stores only distances and checksums keeps no lists | 0.92 to 0.95 |

Prefetching the copies, in place of the first row, gained 6%, and nothing while the memory was busy.

| Other searches, which keep their lists | AVX2 | AVX-512 | Any processor |
|---|---|---|---|
| k = 1; 16; 32; 64 | 0.78; 0.86; 0.88; 1.00 | 0.85; 0.90; 0.89; 1.01 | 0.77; 0.82; 0.80; 0.98 |
| k = 8, leaves of 1,024 points | 0.84 | 0.81 | 0.87 |
| A twentieth of the points as queries | 0.86 | 0.88 | 0.83 |
| A uniform periodic box | 0.75 | 0.76 | 0.80 |

On a quiet Zen 3 of 32 cores, with 16 copies at once, it took 283, 257 and 245 ns, in turn with 332, 359 and 352 before: **0.73.** The sieve below took 323, 314 and 294.
[leaner-gravity.md](leaner-gravity.md) has the whole job.

## What did not pay

**A sieve** (unmerged/search-sieve.patch) has three flat loops without branches: pairs of a query and a group, then their near points, then rows in which each lane inserts another point.
It inserts 24 rows where the plain way inserts 46 points. But each point costs 40 scalar instructions to file. It gained 5% before the queries were sorted, and lost 1 to 6% after.
Scattered queries and k = 64 got 2 and 1.25 times slower with it, since their bounds are loose, so it could only be a second path.

Comparing two or four queries at once, to save mispredictions, lost 1 and 3%. Testing inner nodes by groups alone gained nothing, and nor did prefetching a leaf before its conversion.

The first step's pairs could feed the search. We did not build that: gravity has 440 pairs for each point, where the search now compares about 90. A test on each would cost as much as that, and the search would still have to prove that no other point is nearer.

## What is left

Insertions take a fifth, the tests of boxes and points a quarter, and measuring with the checksums 15%. Converting leaves takes 10%, since each is converted three to five times, and the traversal 9%.
