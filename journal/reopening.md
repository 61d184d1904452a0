# Reopening a store from the workers' disks

## The problem

At 973ad02 the ledger alone knew whether an epoch had been committed, who the workers were, and how
many copies the store keeps. A two-host job that lost the host of its one etcd member lost the store,
although the other host had every byte. [The first way out](rebuilding-the-ledger.md) read etcd's private
log, and needed one member to be left.

Now the disks are enough. `src/recovery/reopen/reopen.h` makes a new ledger's first record from summaries of
the workers' folders.

## What the disks must know

**That a commit was made.** A prepare record is on every disk before the ledger's swap, but it looks the
same whether the epoch committed or aborted. The record of the outcome used to ride on the next prepare,
up to 200 ms after the sync had returned. Now a sync returns only once the commit is recorded on the
worker's own machine and on another (`commit/commit_confirmation.h`). One of those two survives any single
loss, so a reopening takes the highest commit that any remaining disk records.

| Who records, and how the others learn it | Added to a sync | Verdict |
|---|---|---|
| Every worker, and then a third round of the tree | An fdatasync on every worker, and a whole round | Too dear |
| Each machine's first worker, before it passes the commit down | One fdatasync for each level of machines, in series | Grows with the job |
| Each machine's first worker at once, while it asks a neighbouring machine's | The longer of one fdatasync and one round trip | **Built** |

These are counts of steps. Only the last was built.

If the generation ends between the commit and its confirmation, the next list decides. Every worker
records the last commit before it registers, so a closed list with a second machine confirms it, at no
further cost. Otherwise the sync throws `Fenced`, which has always meant "the outcome is unknown", and a
phase finds its saved results once the job runs again. So a two-host job that loses a host in that
millisecond now gets `Fenced` from a sync that used to return.

**The workers, the number of copies and the lease.** They are a `LedgerCopy` in the metadata's snapshot.
A worker writes a checkpoint before the muster if its copy is out of date, which is about once a job. We
first meant to put them into each commit's delta. That fails for the **run id**: a new run that dies with
its ledger before its first commit would be forgotten, and `--resume` would silently replay the saved
results of the run before. A record in the manifest's log would need room on a full disk at every start,
whereas a checkpoint's room is set aside already.

## Incarnations

A host that was only paused may hold a commit that the reopening undid, and the store then makes another
commit with the same epoch. So each reopening begins an *incarnation* with a random id, and a commit is
named by the incarnation that made it as well as by its stamp.

The first design had the command mark every disk with the next incarnation's number, and let no disk with
a lower number count. Two things are wrong with that, and Spin finds both.

1. **An interrupted reopening loses the store.** With one disk marked, the unmarked ones no longer count,
   and the marked one lacks most extents. So a disk of an older incarnation does count in one case: it holds
   the very commit at which the store was reopened, and that is still the last. Its bytes are then the same
   by construction.
2. **Numbers don't order incarnations.** Reopen twice with A and B, and interrupt both before B has moved: A is
   at number 2. Reopen with B and C, at number 1, and work for a week. At the next reopening A outranks them.
   (It takes four reopenings, one more than the model's default.) So an incarnation lists its ancestors. Of
   two that don't descend from each other, one that has committed wins, since a commit is on two machines
   and every later reopening would have seen it. If that does not decide, and their commits differ, the
   plan is refused, and names the folders.

Once a disk can count by the commit that it holds, the command need not write to the disks at all. Each worker
moves its own disk to the new incarnation before the muster, in the checkpoint that it writes anyway. No program
runs before all have, and the command's only write is the new ledger's first record.

An old disk joins as empty, and is erased. That is refused if it has a commit beyond the reopening,
[other than one that was under way then](bugs/folder-of-a-reopened-copy-undoes-one-commit.md): it has saved epochs that the operator's list of hosts missed.

## Leases

The first commit waits one lease, by the same field of the ledger as after any loss. **We thought that enough, and it was
not.** Of two hosts, one has the only member of etcd. An independent check paused that host, reopened the store
without it, and woke it. Its root renewed its lease from its own old ledger, and it served 21 million stale hits, the last
2.2 s after the new job's sync had returned. Our simulator had missed this, because there a lost ledger answered nobody.

Now a lease from the ledger counts only from when a worker of another machine last answered a ping. A reopening stops the
workers of all listed hosts, so a single absent host loses its lease within the time that the first commit waits. The
root also hears from another machine before it ends a muster, since the members' reports may have lain in its socket. That
costs two pings for each renewal, and a round trip for each generation. Two absent hosts that keep a quorum of the old
ledger can still vouch for each other, until they miss the others.

## How it was checked

- `tests/model/reopen.pml`: three machines, two epochs, three reopenings that each may leave out any machine and
  be interrupted anywhere. It holds in all 3.2 million states, and the search finds each of ten planted bugs.
- The simulator has four kinds of fault that lose the ledger: alone, with a machine, with a host that returns, and
  twice in a row with different hosts. It reopens with the real `plan_reopening`. Its oracle fails a reopening that
  undoes a commit which any program was told of, or brings back one that a program found to be gone.
- `tests/sim/directed/reopen_test.cc` strikes at the instant at which the first sync returns. Ten patches in
  `tests/sim/planted` each break one rule. Directed tests catch all ten. Of the first 2,000 seeds, some catch six of them; none catches
  the two that let an old incarnation count, or the two about leases from an old ledger.
- 15,000 seeds made 2,689 reopenings, which undid 81 commits that no program had seen.

**What the disks can't tell.** If two machines are missing, the rest may be complete at an older commit, because
they had been out of the job. The plan names the epoch and the absent machines, and goes on.
