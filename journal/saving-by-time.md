# Saving a pass by time

[overlapping-saves.md](overlapping-saves.md) has since replaced the rules for when to stop and how often.

## The problem

A failure costs the epoch so far. Passes were cut where the disk budget asked for it, and a step also by a guess at gravity's speed.
That left two faults. A sweep had two phases whatever its rule cost, so an hour's sweep had half an hour at stake. And each cut was a
barrier at which everybody waited for the last item, and for the last steals. On 8 two-core VMs one run with two phases in each step took
227 s against 241 with the usual number.

## The options

| | For | Against | |
|---|---|---|---|
| Size the next phase by the pace of the last | A small change | Needs a probe, also in short passes. Every cut still ends in stealing and a tail | Not built |
| Stop taking items at a deadline | A short pass is one phase, as before. Stealing only at the very end | A thread waits for half an item on average, and an item takes up to 4 s | **Built**, for the load and the sort |
| The same, and suspend items in their middle | The wait is half a batch, or half of the final write of a bucket | A suspended item may be saved and yet run again | **Built** (8a2ca41), for steps and sweeps |
| Keep the survivors' finished items over an abort | Nothing is redone | Their writes share blocks with the lost machine's, and rollback is a promise | Not built |

Only the chosen ones were measured, against the fixed cuts.

## How it works

`Job::for_each` (`api/long_loop.h`) is a loop that syncs from within. Each worker counts from the last sync, so all aim at the same moment
without a message. They then list their unfinished items in the phase's results, and go on with the queues and the stacks that they had. Only a new
generation reads that list, and deals it out afresh. A loop that ends in its first phase lists nothing.

**A suspended item is run again from its start after a failure, although its epoch was committed.** Two rules make that harmless, and neither
relies on the caller. An item's reductions are held back until it ends. And a safepoint does nothing once the item has written, so a
user's kick that adds to an array is never suspended. The last step overwrites its output from the first batch on, and says
with `Phase::repeatable` that this may be done twice.

We first tracked both for the item's own thread only. An independent check had a helper thread add to an array, and that addition counted twice after a kill.
Now a write or a reduction by any other thread ends the suspending on that worker.

**When to stop.** If a thread stopped at its first chance after the deadline, all would wait for the longest stretch of work in the job. So it stops before
a stretch that would end too late, going by its earlier ones. Where ten workers share two cores, they would then all stop together, up to an
item early. So each begins a stretch if a different share of its usual time is left. We chose both rules by reasoning, and did not time them apart.

**How often.** Once in each failure timeout, which a loss costs anyway, and less often if the waits would exceed a twentieth of the time.

## Measured

On 8 two-core VMs, against the fixed cuts, the steps gained 6 to 8%. **The load and the first sort lost 5 to 12%:** their items can't be suspended, and idle time in
syncs rose from 7 and 11 core-seconds to 27 and 42, of about 280. We had expected the rule for shared cores to hide that. Those passes now save half as often (f35d151).
A rule that noticed by itself whether items have safepoints was rejected, since workers that disagreed about the deadline would idle for the difference.

On one host the passes of the main job take about one interval or less, so little changes there. [cheap-failures.md](cheap-failures.md) has what a loss costs now.

## Sums

Which phase counts an item now depends on timing, as which worker ran it always did. No position or velocity depends on a sum across items. But the
energies of `nbody` and the weights of `pairs` varied in their last digits. They are now summed as fixed-point integers, 70 for each number
(`dataflow/passes/exact_sum.h`), and rounded once. The library's own floating-point reductions still vary.

## How it was checked

`tests/cluster/test_long_loops.py` kills workers just after a save in which an item of theirs was suspended, and counts every item's reductions and increments.
It fails without either of the two rules. The main job gives the same digests with saves as often as they can come and three machines killed.
With a save forced every 3 ms, the tests of the science commands all gave right answers.
The loop's threads are above what the simulator holds, but [its list of unfinished items](simulating-the-replay.md) is not.
