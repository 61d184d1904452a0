# Computing on through saves and failures

## The problem

On 100 two-core VMs with ten workers each, a lost machine cost 24 s. A save stopped every thread, and cost 1.3 s of idle cores, so a step saved only
every 12 s. And an abort threw away the progress of every suspended item, although nothing that the item had read was changed. With ten workers
on two cores a bucket takes about 10 s, so that was half of it again.

## The options

| | For | Against | |
|---|---|---|---|
| Shorter stretches between safepoints | No change to the library | All threads still stop for the slowest, and for the sync | Not built |
| A barrier during which reads go on, and then the usual sync | The protocol is untouched | Every miss still waits for the flushes, the merges and the commit | Not built |
| Reads go on all through the sync | A save costs only the threads that must write | Checkouts are held over a commit | **Built** (195622d) |
| Begin the next epoch's writes before the commit | Nobody waits | Two epochs of claims and shadow blocks at once | Not built |
| Keep items over an abort, with a round in which the survivors say what they have | Keeps stolen items too | Two workers may have the same item | Not built |
| Deal the items as before, and keep one if it comes to the same worker | No message. Homes don't move, so most do | A stolen item starts again | **Built** |

## Why the promises hold

**During a sync.** An item may not read what another writes or discards, so what it reads is the same before the commit and after it. Holders
answer from the committed blocks until they commit. A request that comes later is refused as late, the commit cancels its caller, and the read is made again in
the next epoch. A changed block leaves the cache at the commit, pinned or not. Every read still needs its lease. The one exception is a block that this worker has
itself written: its holders are merging it, so its load waits for the commit. Without that, the simulator finds a read that is never answered
(`own-writes-loaded-during-sync`).

**Writes** wait until the sync has returned, and a save waits for any item that has written what can't be written twice. So an epoch still has whole items only.

**Over an abort.** All threads stop before the worker recovers. An item goes on only if it has no write in the aborted epoch, has not asked about ranks, has not been
shown the abort, has no helper thread that used the library, and is dealt to this worker again. Its reductions were held back, so nothing of it was rolled back.

We missed one condition, and an independent check found wrong bytes. A worker was paused, another ran its item and saved some repeatable output, and the item was
then dealt back to the first, which went on over the other's bytes. Now an item is kept only if nothing was committed without its worker (fa7aff9).

An item may hold a lock of the program's own while it waits. So a write is let in for as long as the save has not begun, and after an abort all items must
end if some have not stopped within half the failure timeout.

## When to save

Three rules scaled the interval, by the job's size, by a hint, and by the stretches. Now the workers are polled five times in a failure timeout, and save
when the expected idle time is at most 2% of the phase. That time is the wait at the last save, or half a hold if that is longer. The poll also does two other things.
It puts a save off while copies are being rebuilt, so nobody idles for the repair. And if a poll is overdue, a machine has probably failed: threads then hold back their writes,
and compute on through the silence. The rules that stopped a thread before a long stretch are gone.

## Measured

On 10 two-core VMs with ten workers each, one run each. The step is the first, with the neighbours.

| | Step, s | Idle core-seconds of a machine | A thread's wait at a save, s | Between saves, s |
|---|---|---|---|---|
| Items overlap, but a save waits for a bucket that is being written | 46.2 | 8.2 | 0.3 to 0.4 | 5 to 8 |
| A save may also come between two leaves of it (93cd25d) | 44.2 | 7.7 | 0.1 to 0.6 | 3 to 8, mostly about 3 |

Against the code before, the first of these took 130.1 s for a job of two steps, and that code 130.4. Its first step alone was 5 s slower in that pair, with a long tail, which we did not explain.
The first save came only after 12 s, because taking scratch memory counted as a write (08f3cdc).

On 28 such VMs, two machines fell silent 30 s apart in the first step, the second with a member of the ledger. One run each, stopped after that step, so no digests were compared.
On 10 VMs, with two losses, they were the same bit for bit.

| Seconds | First loss | Second |
|---|---|---|
| From the last commit until work resumed; the items under way were kept | 14.2 | 9.4 |
| ... of which the recovery | 1.1 | 1.0 |
| The repair, beside the work | 10 | 14 |

The step took 96.1 s against 61.5, which is **17 s for each loss, where the mark at 100 machines is 15.** About 1.5 s of that is the lost machine's share. We have no run of the earlier code on these machines.
Before the first loss the last save was 7 s old. We think that the step's first save had been slow, and the rule then waited accordingly. Nothing here was run on 100 machines.

On a quiet host of 32 cores, three alternating runs, with the changes up to 08f3cdc:

| Seconds | | | |
|---|---|---|---|
| The main job, before | 22.3 | 21.3 | 22.4 |
| ... and now, with a few other changes | 19.9 | 20.7 | 22.4 |
| `bench failover`: until work resumed | 5.9 | 5.8 | 5.9 |
| Work since the last commit | 0.05 | 0.72 | 0.14 |
| The repair, beside the work | 3.8 | 2.9 | 3.7 |
| **Extra time beyond the machine's share** | **8.5** | **9.0** | **5.4** |

It was 8.6 to 11.9. **The mark of 8 s is still missed in two runs of three.** Almost nothing is redone now. What is left is the silence, the repair's use of the one disk,
and noise: in the first run, 2.0 s of the extra time came before the loss.

## What else we learnt

- The saver's thread first ran the sync's work itself, as any thread does that finds the loop free. That left 2 MiB in a heap of its own. It now hands its calls to an I/O thread.
- Rebuilt copies went to the emptiest partner, and the emptiest machines are the slowest, whose work was stolen. They are now spread, with only a slight preference for
  the emptier. We found this by reading, and **have not timed it.** The repairs above, of 10 and 14 s, are from before it.
- When a lost machine came back empty and another was lost 4 s later, the repair took over 40 s, with no save meanwhile. We take the refill of one machine to be the reason.
- Not tried: the 2.7 s that 1,000 workers take to register, and overlapping the load or the gathering of the first sort. Those passes still hardly save.

## How it was checked

Half of the simulator's seeds read and hold checkouts during syncs, also of blocks that are changing, and each must show the epoch or its commit. The gate between
threads is above the simulator. It has unit tests, and `tests/cluster/test_long_loops.py` kills and pauses machines under items that overlap. That fails if a kept item also stays in the queue.

## Two seeds that failed

Of seeds 1,000,001 to 1,100,000 at 46bd432f, two fail: 1029342 and 1098170. In both, the ledger is lost just after a commit that has not been confirmed, and the
store is reopened without the root's machine, which undoes that commit. A worker of that machine is still reading during its sync, and sees bytes that the oracle does not expect.
From the logs we take them to be the undone commit's: reads go on between applying a commit and confirming it. An item may not read what is changing, so no item that keeps that rule
would notice. Reads now [wait until the commit is confirmed](bugs/read-sees-an-unconfirmed-commit.md).
