# Stealing: by counts, or by pace

[machine-sharing.md](machine-sharing.md) has what replaced this.

**As it was.** A worker without items asks the ranks at distances of 1, 2, 4, ... how many they have, and
takes the far half from the one with the most.

**Problem.** We recorded each worker's times in each phase on 16 machines of 10 workers and 2 cores. In
gravity the mean worker ended 8 to 14% before the slowest, and in the neighbours 6 to 7%. Most machines were
about equally fast, yet each worker stole about once a phase. A stolen item starts with nothing in the cache,
and has a halo of its own; a stolen bucket stays with its thief, as an island in every later sweep. On 32
machines gravity fetched 1.46 times the points, where a model without stealing fetches 0.85.

## Tried
1. **By pace.** Each worker knows its time for an item. A thief takes only as many as it would finish
   sooner, at 1.2 times its own time on its machine and 1.5 elsewhere. It asks its own machine first, and
   then its partners, to which it has connections anyway. An overdue item counts as taking as long again, so
   a stuck worker still loses all of its queue.
2. **The same, minding the cores** (af6c1fb). The first stolen item costs more than the rest. A worker whose
   machine has two busy threads for each core takes nothing but a large backlog, since it would only slow the
   others down.
3. **Items of a quarter the size,** with the second.

| | by counts | rival | |
|---|---|---|---|
| 1: neighbours, two sweeps of gravity and a re-sort; 16 machines, one run each | 170.6 s | 167.8 s | Gravity took 1.5 steals a worker and phase, not 1.1, and fetched 12% more. |
| 2: the job on one quiet host, three alternating runs | 29.6, 31.5, 29.7 s | 31.1, 30.5, 30.0 s | No machine is crowded there. |
| 2: the job with one step on 8 machines, two alternating runs | 78.8, 78.2 s | 78.5, 78.5 s | Gravity fetched 15 to 19% less and took 4 to 8% less time, and the load and sort as much more. |
| 3: as on the one host | | 32.0, 32.2, 31.4 s | The neighbours gained 2%, but the re-sorts took 3.2 to 4.3 s, not 3.2 to 3.8. |

**A wrong guess.** We expected the first to steal less. It took smaller portions, and came back for more.
With ten workers on two cores, a steal within a machine gains nothing until most of them have ended, and
that is what led to the second.

## Chosen
The counts stay. The second design passes the simulator and the tests, but the case that it was made for,
many crowded machines of uneven speed, is not measured, and it is three times the code. It is tried and unproven.
To settle it, run the job with and without that commit on 32 machines or more, and compare gravity's
`peer_fetches` and `steals` as well as its time.

Not tried: stealing ahead, while the last own item runs. A stolen bucket's output now goes home ([scaling.md](scaling.md)).
