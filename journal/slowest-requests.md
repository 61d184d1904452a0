# The slowest requests when a machine fails

## The problem

[Early suspicion](early-suspicion.md) was measured by the time to the next commit. Nothing showed what the requests of a busy job go through, or when its pace is back. The mark for that is 2 s.

## The benchmark

`bench mixed --lose-machine` has the last machine's workers stop themselves a third into the last round. So it needs no driver, and every worker knows the moment by its own clock.
A request's time runs from the end of the one before, across the rollback. The old pace is that of the workers that are left, in the 2 s before. It is back once they keep 90% of it for half a second.

## Measured

One host of 32 cores under a load of 50 to 70, four pretend machines, and one disk for all. Each figure is one run. The load makes the pace swing by a third, so only large differences count.

| | Slowest 1% before; in the 2 s after, µs | Longest checkout, s | Until the old pace, s |
|---|---|---|---|
| 4 workers of 64 MiB | 79; 84 and 100; 100 and 84; 98 | 0.86, 0.88, 0.84 | 1.25, 1.65, 1.65 |
| 12 workers of 64 MiB | 98; 243 and 135; 1,181 | 0.86, 1.00 | **2.1, 2.5** |
| The default, 16 of 128 MiB | 98; 2,362 and 102; 6,539 and 100; 2,030 | 1.05, 1.03, 1.13 | **3.9, 4.9, 3.9** |

The longest checkout is the 0.7 s of silence, 0.1 s of grace, and the view change. **The mark is met by the smallest shape only.** The rest is the repair, which copies half of the array, 1.9 GB by default, on the disk from which the caches are being filled again.

| Tried with 12 workers | Until the old pace, s | Verdict |
|---|---|---|
| The repair begins 5 s later | 1.65, 1.15 | It shows the cause. But the dip only moves, and the data have one copy for 5 s longer. Not taken. |
| The repair copies one extent at a time, and not six | 2.75, 1.35 | Within the noise. Not taken. |

On real machines each disk copies only its part, which shrinks with their number. That was not measured.

## At 400 machines

There the wait alone is at least 3.2 s, [on purpose](starved-machines.md): a machine that its hypervisor stops looks just like a lost one, and a false alarm costs up to 30 s of work. That was left, so the mark can't be met at that size.
