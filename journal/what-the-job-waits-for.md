# What the job waits for

**The problem.** When 400 machines waited two minutes for one connection, the log blamed "node0, node1, node2, node3 and 396 more". Each worker then learned to name [its own oldest call](queues-and-moves.md).
But one host's status showed only its own workers, which mostly just wait in the sync. A starved processor counted as the disk, and a worker's own disk was never named.

| Option | |
|---|---|
| Put the workers' own waits together in `status --hosts` | It asks 400 hosts, and does nothing for the progress line, the metrics or the report. It stays as the fallback: for two hosts, and while a silent machine holds the rounds up. |
| Account for each sync at its commit | The report's "Slowest machines" does. It says nothing while the sync lasts. |
| **The root works it out in the round that carries the weights** | No further message. Every host has the answer a second later. |

Each machine reports for what part of the period it has waited in a round, and its oldest call. Those that have not waited are *late*, and share the blame for all who have (`cluster/health/awaited.h`).
A late machine's call is followed through up to four machines. Late timers at either end mean the processor, whatever the call looks like. Otherwise the end with a low weight is blamed, and a disk only if it is busy.
A late machine without an old call is itself the cause: its processor, its repairs, its disk, or else its program. If nobody is late, it is the ledger, or a slow machine through which every message must pass.

Whatever holds up less than one worker is left out. So nothing is listed while most machines are still at work, and a list never has more than eight entries.

**Checked** by unit tests with 400 machines' made-up vitals, and on real sockets for a narrow link. On 16 throttled hosts with one slow link, disk and processor, the link and the disk led the list. The starved host had left its items, and was not awaited.
On 400 real machines the first four minutes had one disk at the top, with 6 s. Starved processors were named by the dozen, for a second or two each.

**Left.** A starved processor is known only by timers that are 15 ms late on average. The kernel's count of stolen time would show it sooner, but can't be tested without a hypervisor.
Workers that wait for thieves, or for calls of under a second, are counted only once a sync waits too.
