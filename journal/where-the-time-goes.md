# Where the time goes

**The problem.** Both runs on 400 machines were stopped before their end, and `bench job` prints its figures only then. Those figures are sums over a stage, so they don't say
when most machines had finished, or what the last ones did meanwhile. The status blamed "node0, node1, node2, node3 and 396 more" for one connection.

| Option | |
|---|---|
| A histogram of finishing times in the sync's account | It gives the percentiles, but the use until the 90% needs a second round, once that time is known. |
| Samples in each worker, reduced after the job | A job that is stopped leaves nothing, and neither does a lost worker. |
| **Samples of each launcher's `status.json`, evaluated afterwards** | Chosen. No change in the job, and a lost machine keeps what was fetched. Times are right only to one or two seconds. |

A wait is counted when it ends, so a wait of 40 s would fall into one sample. `table.py` spreads it back over the samples before.
A machine has finished a phase when it has done its last item and sent its writes. The wait to steal can't mark that, since thieves go on asking.

## On throttled pretend hosts, before any change for slow machines

`bench/stragglers/run.py`, at c3110043: 16 hosts with 8 MB/s of link, 20 MB/s of disk and 0.2 cores each; 19.2 million points; the load, the sort and one step.
One run each, while the real cores were crowded (a load of 40 on 32), so equal hosts took 68 s and not their usual 47, and the ratios are too kind.

**The limit** is 19 s: a host sends 129 bytes for each of its 1.2 million points, at 8 MB/s. Its 2,700 ns of CPU a point take 16 s on 0.2 cores, and its writes 14 s.

| Case, s | Phase | Finished, s: half; 90%; last | Threads until the 90%, %: computing; reads; writes; others; sync | Longest standstill, s | The last one |
|---|---|---|---|---|---|
| One crawling connection, 139 | load | 6; 7; 49 | 41; 1; 40; 3; 14 | 40 | Its sender: the usual 7 items, and 83% of the time draining |
| | sort | 20; 23; 24 | 4; 10; 47; 24; 15 | 0 | Like the rest |
| | step | 42; 44; 59 | 34; 16; 7; 38; 5 | 16 | Its sender again: 13 items for 18, and 61% in writes and draining |
| Two slow disks, 156 | load | 19; 46; 46 | 8; 1; 31; 0; 59 | 8 | Two hosts, with 58% draining |
| | sort | 32; 36; 38 | 4; 15; 71; 1; 9 | 0 | 93% in writes |
| | step | 50; 56; 56 | 19; 16; 54; 0; 12 | 7 | 63% in writes |

So a connection makes a tail, and slow disks make everybody wait for writes. In neither case do machines lack work or cores: the writes must be able to go elsewhere.
**This is not yet the table of the full size.**
