# Giving a silent machine up early

## The problem

At cf3b00f3, eight pretend hosts with a small store committed again 8.0 s after a host fell silent: 5.3 s to notice, 0.5 s for the new
list, and the rest of a lease of 2.5 s. A killed worker cost 2.6 s, nearly all of it the lease. The work in a recovery takes about 0.1 s,
and that is the roofline; all else is waiting in order to be sure. But on 400 saturated VMs single links have been silent for 5 s, and a first
packet has taken seconds, so no fixed timeout suits both.

## The options

| | What speaks for or against it | |
|---|---|---|
| Compute on through the silence | Reads go to the other copy after 50 ms, and items that only read outlast the abort. But a claim needs its arbiter, and whatever is written meanwhile is rolled back | There already; measured below with `--failure-timeout 5` |
| Don't wait for writes to a suspect | If it is dead, those writes are undone anyway. If it is alive, they must be kept somewhere | Not built |
| A fixed timeout of 1 s | 1.7 s to the commit, but one stalled link among a million would abort the job | Rejected |
| Ask others to probe a suspect | Their first packet to it may take seconds, and would count as silence | Rejected |
| Three standing watchers, which must all agree | Their links are warm. 30 heartbeats a second for each machine, whatever its workers | **Built** |
| A fixed lease of 1 s | A ledger that takes 1 s to answer would stop the job | Rejected |
| A lease of 1 s that grows when a call has waited | One swap each way | **Built** |

A watcher's limit is 0.7 s, or four times the longest recent delay of its heartbeats or of its own timer. It doubles with each false alarm, so three in a row leave
only the 5 s. At most one machine is given up early between two commits, and none during a repair. So false alarms can't cost a quorum or a second copy. The constants come from reasoning; no real cluster has run them.

**A killed worker's lease.** The successor's lock on the folder looked like a proof that the old process is gone, but a replaced folder has another lock.
So a worker tells its launcher its pid and namespace, and the launcher asks the kernel.

## Measured

Four cores of a host whose load was 60 to 190, stores in memory. Each figure is one fault. The first column is from an earlier, quieter day.

| Seconds to the next commit; 8 hosts, a program in Python | cf3b00f3 | Watchers, short leases, ended processes | And the two changes below |
|---|---|---|---|
| A host falls silent | 8.0 | 1.87, 1.95 | 1.90, 1.82 |
| ... of 48, all on those four cores | | | **2.98,** 2.16, 2.34 |
| ... the first, which has the root | | 2.18 | |
| ... of 4 | | 6.39 | 2.31 |
| ... the first, 9 s after another with a voter | | 13.67 | **5.21** |
| All processes of a host are killed | 3.1 | 3.51 | 1.19 |
| ... of the first | 4.3 | | 2.44 |
| A worker is killed | 2.6 | 0.95 to 1.16 | **0.88 to 1.62** |

The marks are 2.5 s and, for the last row, 1 s. No commit waited for a lease in the three kills whose counters we read; that time includes Python's start and a step on the crowded cores.
We did not time the first three changes apart. By their timers, the watchers gain 4.5 s, the short lease 1.5 s, and the proof of an end 1 s more.

We had not foreseen the two further changes. Where the ledger would survive no further loss, commits wait until the silent voter is removed, which took a whole failure timeout. It now takes two missed polls.
And a crashed worker was awaited for 3 s, even if its launcher's port was closed.

| Four machines of one worker | `--failure-timeout 5` | Default | Mark |
|---|---|---|---|
| `bench failover`, 32 MiB caches, alternately: until work resumed, s | 5.87, 5.72 | 0.93, 0.93 | |
| ... extra time in all | 7.3, 11.1 | 1.4, 1.6 | |
| ... beyond the machine's share | 5.7, 9.7 | -0.3, 0.2 | 3 |
| `--at load`; `--at sort`, 64 MiB: extra time in all | | 5.1; 5.2 | |
| ... beyond the share | | -2.4; -1.6 | 5 |
| `bench mixed`: the slowest checkout, s | 5.47 | 0.65 | 2 |
| ... the slowest 1% of those that waited, before and at the loss, ms | 8; 8 | 10; 10 | twice |

The slowest checkout that succeeded took 110 ms either way, so reads were not what stalled. Three small main jobs beside eight busy loops on the four cores had no abort.

## What a false alarm costs

A machine that wakes before the next commit is taken back at once and keeps its copies, for two aborts in all. That commit waits for the repair, which took 10 s and more on real machines, so this
covers the stalls that we have seen there. **A disk that has missed a commit is still erased and refilled.** By then the map gives it nothing, so to keep its
unchanged extents the store would have to hold blocks of an old commit without counting them. That was not built.

## The load and the first sort

Both are long loops already, but saves are spaced to cost 2% of the time, and one costs about half an item. With items of 10 s that is a save every 250 s, so a job that lost a machine
once a minute would never have ended its load. The load now has safepoints while it reads and routes. And a loop that has been aborted saves by Young's formula, which gives
every 24 s in that case. Neither was timed on a long pass. **The first loss in such a pass can still cost fifty saves' worth of work,** far more than the mark of 5 s. Meeting that
would take saves that cost 0.1 s, while the queue of writes that a save drains holds more than that.
