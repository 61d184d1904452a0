# Failures that come back in every attempt

## The problem

A review found that only accusations counted toward an exclusion, and that nothing limited the other aborts.
The directed tests of `tests/sim/directed/retries_test.cc` confirmed it. None of these jobs ever ended:

- One disk accepts writes and fails every read, and a phase reads back its evicted writes.
- A worker's own code throws `std::bad_alloc` in every attempt.
- The program throws `EpochAborted` in every attempt.
- Two machines are all that a job has, and one loses large packets. The review had not named this one. Each
  is excluded in turn, the other can't commit alone and lets it back in, and the wait for lost data starts anew.
- The ledger answers reads and refuses writes, as on a full disk. The root retried its swap for ever, while its
  reads kept every lease alive. And each read that succeeded erased the error that a recovery would have reported.

The simulator had missed them all, since its read errors were rare and passed.

## What was considered

| Option | Why not, or why |
|---|---|
| One limit on all aborts between two commits | The job must finish after any number of crashes. `CrashesDoNotCountTowardTheLimit` inflicts 60 in one epoch. |
| A limit in each worker's phase loop | Replacements start at zero, and workers would give up at different attempts. The count belongs in the ledger, where the raise is a write already. |
| Accuse the holder of an unreadable block, as the review proposed | It is excluded after three aborts, rejoins at the next commit, and is given copies that it can't read. Each later epoch would cost three aborts, and have blocks with one usable copy. |
| Fail the disk at any read error | One bad sector would cost a restart, and the default allows three. |
| **Test the disk after a read error** | It writes a page and reads it back, up to four times. A bad sector passes, and a disk that can't be read fails, and fails again when its worker restarts. |

For a single new block that can't be read, reading from the other holder is not enough: the commit would
then count a copy that is known to be bad. Copying it over at once is wrong too, as the other holder may
not have received all parts yet. So the holder notes the block, and copies it when it prepares, after
the drain has brought both holders the same writes. That costs no abort. Claims and parts that were spilled
have no other copy. Their read is tried three times, and then they cost an abort.

Errors exclude a machine and not a worker, because a machine's workers share its memory. Ten workers at two
aborts each would otherwise use up the limit of twelve. All machines with two errors are excluded together.
If only the last one were, the first would rejoin at that abort whenever an attempt outlasts its back-off.

## What went wrong on the way

The test at a restart first sampled only committed blocks. A worker that died just after its first commit
had all of them in a prepare record, passed, and was back in the job.

That one read at a restart also shifted the crash points of `StoreCrash.WithCompressedBlocksAndLittleRoom`, which
then found an older fault. The blocks file gave space back without a sync, the manifest grew into it, and a power
loss left it taken twice. The manifest now syncs the blocks file before it grows.

The first limit was a bare count. One seed in 12,000 then had two machines left, both with reads that failed for a few
seconds, and used up nine attempts in 25 ms. From the third error on, workers now pause before they register.

The new faults gave other seeds a new meaning, and one then failed to finish in time. Nine crashes in a row had
quadrupled the failure timeout, so that a partial cut took over 40 timeouts to resolve. The doubling is there for
false alarms on overloaded hosts, and a reset connection is none. Only accusations of silence now count.

## Late starters

A store kept one copy until a list had had two machines. So if only one machine's programs joined within
the start timeout, it committed alone and exited with 0. Setting the store's copies from the command line
would have mended that, but one mistyped `--hosts` would then bar a store of one host for good. The number of machines
is therefore a setting of the job, and is checked where a store of two copies is.

## A rename that NFS sends twice

The folder ledger took `ENOENT` from `rename` to mean that it had lost, and removed its record. It now looks
at the head, and leaves the removal to `tidy`. The test imitates the retransmission; nothing was run on NFS.
