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

`bench/stragglers/run.py`, at 58d5dfd9: 16 hosts with 8 MB/s of link, 20 MB/s of disk and 0.2 cores each; 19.2 million points; the load, the sort and one step. One run each, with a third of the real cores idle.

**The limit** is 20 s: a host sends 131 bytes for each of its 1.2 million points, at 8 MB/s. At about 2,700 ns and 240 written bytes a point, its processor needs 16 s, and its disk 14.

| Case, s | Phase | Finished, s: half; 90%; last | Threads until the 90%, %: computing; reads; writes; others; sync | The last one |
|---|---|---|---|---|
| Equal hosts, 43 | load | 8; 9; 9 | 32; 6; 21; 3; 38 | Like the rest |
| | sort | 10; 12; 12 | 2; 14; 58; 3; 23 | Like the rest |
| | step | 17; 19; 20 | 37; 32; 14; 6; 10 | Like the rest |
| One crawling connection, 267 | load | 7; 8; 45 | 36; 3; 21; 2; 38 | Its sender, draining for 86% of the time |
| | sort | 118; 119; 161 | 0; 2; 7; 5; 86 | Its sender, for which a save waited too |
| | step | 37; 39; 56 | 26; 15; 6; 48; 4 | Its sender: 12 items for 18, and 63% in writes and draining |
| Two slow disks, 141 | load | 45; 46; 46 | 5; 1; 34; 0; 60 | Like the rest |
| | sort | 30; 44; 44 | 1; 14; 51; 0; 33 | A slow one: 7 items for 12 |
| | step | 43; 48; 48 | 18; 18; 54; 0; 10 | Like the rest |

Two slow processors took 60 s. Over the ideal, these are 6.2 for the connection, 2.9 for the disks, and 1.27 for the processors.
So a connection makes a tail, and slow disks make everybody wait for writes. In neither case do machines lack work or cores: the writes must be able to go elsewhere.
[full-size.md](full-size.md) has the table of the full size.

## What we got wrong

- The first runs, at c3110043, gave 68 s for equal hosts, 139 with the connection, 156 with the disks, and 85 with two lossy hosts. The real cores were crowded, and the rig had not found the workers to throttle their processors.
- The table first took a machine for finished after its last item, and so missed the load's whole tail, in which the sender only drained.
- Its longest standstill is judged by the phase's own peak of CPU time. In the sort above, which hardly computes, it says 10 s for a wait of over 100.
