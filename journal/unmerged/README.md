# Work that is not in the product

**tide-and-snapshots.patch** spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested. `git apply -3` applies it.

**frame-trail.patch** has the loop prefetch all frames of a task before it resumes the task. It saves at most 1% of the main job's CPU ([cost-of-a-block.md](../cost-of-a-block.md)), and only the main job has run with it.

**encoded-tier.patch** keeps evicted blocks compressed, in a second tier of the cache. It costs time and saves next to no bytes ([encoded-cache.md](../encoded-cache.md)). It has no tests, and was never simulated.

**spent-blocks.patch**, on 812db716, evicts the blocks that lie near none of a pass's remaining points. Its guesses are too often wrong ([step-reads.md](../step-reads.md)).

**longer-rehearsal.patch** asks earlier for the distant nodes of a step's batches and arrivals. It spares a tenth of the blocking reads ([step-reads.md](../step-reads.md)).

**search-sieve.patch** finds a query's last few neighbours in flat loops without branches. It is no faster ([search-by-leaf.md](../search-by-leaf.md)).

**gravity-warmer.patch** has the loop over pairs prefetch what the next leaf needs, and **gravity-pipeline.patch** takes each distance a few pairs ahead. They gain at most 2% ([leaner-gravity.md](../leaner-gravity.md)). No test has run with these three.

**end-of-an-item.patch** has a program say that it has finished an item of a share. It breaks most programs that use one ([one-loop.md](../one-loop.md)).

**pruned-planes.patch** gives each cell of the load's routing grid a tree of only the planes that cut it. With many buckets it is slower ([waits-at-size.md](../waits-at-size.md)).

**write-burst.patch** lets finished blocks push out blocks in use, up to the share `EA_BURST` of the cache. The waits move from the writes to the reads ([solver-0.4.md](../solver-0.4.md)). It has no tests.
