# Retiring a site's etcd

**The problem.** `--etcd` kept a job's ledger in an etcd that the site ran. Since [every start makes a new ledger from the disks](opening.md), that added no durability.
But a site may restore its etcd from a backup under a running job, and the ledger then shows a past record as the present one. Of the files in `bugs/`, more than twenty concern that etcd.
Their fixes had grown into a second set of rules: majorities in place of quorums for view changes, leases and confirmations, a worker that abandons a ledger, and prepares that outlive their abort.

Two bugs were still open. A worker could get `EpochAborted` for an attempt that had committed, and two restores in a row stopped the job.

| Option | |
|---|---|
| Mend those two | Each earlier fix had been followed by another history that broke a promise. |
| State that the site must never restore its etcd | The user of a job does not control that. |
| Accept the options with a warning, and ignore them | The job would then need two more ports and etcd's program, and fail a minute later for a reason that the warning only hints at. |
| **Refuse them, and say what to do** | Chosen. About 400 lines of the product go. |

Stores need no step: only `ledger.json` names the old ledger, and no launcher goes back to one.

## Why the launchers' own etcd can't call a saved attempt aborted

A worker reports `EpochAborted` once it has read a later generation whose last commit is not its attempt. That is wrong only if the ledger forgets a swap, or if another ledger commits the attempt.

- **It does not go back.** A member that has ended is never started again, and a new one begins without files. Nothing restores it. A member whose database is damaged is outvoted, since every read and swap
  needs the word of two (`DamagedMember.*` in tests/unit/ledger/backends). A lone member, on one or two hosts, is a stated limit.
- **No other ledger commits it.** An opening goes on only from a commit that some disk has recorded, and a disk records only what the old ledger has taken. An attempt that is merely prepared is undone.
  A worker never takes a new ledger for its own: that has another cluster id, prefix and incarnation.

## The tests

Those of restores, outages, certificates and quotas of a site's etcd went with it. Nine tests of copied, moved and renamed stores had used one, and now run unchanged on the launchers' own.
