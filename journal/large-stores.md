# The map and the sort's directory at ten times the size

**The problem.** A worker may use 48 MiB beyond its cache. But it has the map of the whole store, and in a sync it holds the commit's moves, and
at times a snapshot, several times over. A calculation said that this, the sort's directory and the top of the tree would burst beyond 400 machines.

**How it was measured.** `bench/micro/metadata_at_scale` runs the real planner and every worker's real `Placer`, for the main job's sort and one step,
and applies the commits to one real `Metadata`. It is a stand-in: no job of these sizes has run. It leaves out stealing, the backups of halos, and
derived arrays' checksums (8 MB at 3 TB). It also takes each pass as one commit, which is the worst case. Each figure is one run.

**The roofline** is one range of six bytes for each bucket of each array, and for each delivered part: 14 MB at 3 TB, 5 MB at 30 TB, and 17 MB at 96 TB.

| MB on one worker: the map; the largest commit's moves; the peak | 400 machines, 3 TB | 4,000, 30 TB | 400 of 64 workers, 96 TB |
|---|---|---|---|
| Before | 22; 11; 94 | 145; 70; 685 | 538; 258; 2,435 |
| Only ranges | 25; 11; 97 | 197; 70; 739 | 625; 258; 2,484 |
| Only stripes | 22; 11; 60 | 145; 4; 164 | 538; 210; 1,197 |
| Only the plan | 22; 11; 94 | 143; 69; 680 | 458; 258; 2,309 |
| **All three** | 15; 11; 59 | 9; 4; 27 | 29; 8; 98 |
| Millions of pieces in the directory, before; now | 120; 120 | 5,301; 288 | 53,010; 154 |

Already at 3 TB the peak was twice the bound.

- **Ranges** alone made things worse, which we had not expected from the proposal: every extent had another backup, so there were no ranges, and
  one takes six bytes where an extent took four. The stored form always was a run list, and the digest is unchanged, so old stores open.
- **Stripes.** Up to 64 neighbouring extents get one backup. A store of under 131,072 extents has no stripes, so small jobs are placed as before.
- **The plan.** With more than 65,536 buckets a sort takes two levels. Each partition then has a few short rows of the directory to itself, on the
  machine that reads them. And runs are delivered only while their parts fit in a worker's map, since no coding helps where every part has another owner.
  The plan for 400 machines and 3 TB is as it was: its index is delivered, so each shard has its own already.
  The price is one more pass over the disks, which we could not time at these sizes. In one level, the index would have had about 13 levels at 30 TB.
  We did not build a one-level directory that is split by shard. It would keep all of the billions of pieces, of 2 to 6 kB each.
- **The cache pays** for what is left, beyond 2 MiB, with up to a sixteenth of its frames. It pays four times the map and the checksums, and
  seven times a commit's moves. Caches of 4 GB can pay about 210 MB, and those of 2 GB at 96 TB about 105, which is only just enough.
  The first tree is derived only if its checksums fit too: up to about 9 TB, with caches of 4 GB.
- **The top of the tree** may have 65,536 partitions and not 8,192, so 4,000 machines get their three each. The cache pays for the nodes that one thread joins.
- **Moves are applied by ranges.** At first each extent was set by itself, which was slower than with the old map, and held up the event loop. The slowest commit
  took 0.45, 1.7 and 5.3 s of CPU at the three sizes, and now takes 0.42, 0.18 and 0.44. The first is the 2.2 million delivered parts, which the old map took in 0.23 s.

**Left.** A unit test checks what the cache pays, but no real job was large enough to show it in a worker's resident memory.
Every worker still has the whole map, and gets every move. A store that is written at random, extent by extent, has no ranges,
and passes the bound once its map needs more than a 64th of the cache.
