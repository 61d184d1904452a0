# A folder of a store was erased when it joined a job on the store's copy

**How it showed.** A store was copied, and only the copy committed. A folder of the original was then started as a host of the copy's job, and was refilled with the copy's data. Once that had happened to both copies of a block, the original had lost it.

**Cause.** Such a folder has the very bytes of a host that comes back with an old disk, which must be refilled with nobody's help. Inodes, paths, host names and a list in the site's etcd each told some cases apart, and none could tell all.

**Fix.** The two need not be told apart. A folder is erased only if the present job wrote its last commit. Any other is renamed into `set-aside/`, after its blocks have been found elsewhere, and the worker is refilled beside it. `status` shows it, and `discard` frees it.

**Options.**

| For | Not chosen | Why |
|---|---|---|
| "The present job" | The ledger's job, or its launches | `--resume` after a power loss goes on with the ledger's job, on a copy too. So workers keep the job's first epoch in memory, and pass it on in the block report. If all of them die at once, a folder is kept needlessly. |
| The move | Renaming or linking the three files | A crash could leave half a folder in each place. |
| The refill | Restarting the worker after the move | It costs a second abort. The new files take the old descriptors instead. |
| Room | Counting the folders toward `--disk` | A tight quota would keep out a host that rejoins unaided today. Only the file system's room counts. |
| Piling up | Keeping only the newest few | The oldest is the likeliest original. |

The launchers' search for a second folder stays. It also keeps a folder that is *not* behind out of its copy's job, which would write to it.

**Test.** tests/cluster/test_set_aside.py. The simulator checks the rule at each erasure (`audit_author`), and `earlier-jobs-disk-is-erased.patch` breaks it.

**Cost.** A host that misses the end of one job and comes back in another keeps its old share until somebody discards it. If its disk is more than half full, it stays out until then.

**Found by** an independent check.

**Independent check.** The old script still reports its bug as it stands, since it does not put the folders back. With that documented step it passes.
Also sound: four workers to a machine, `discard` in a loop beside the moves, and a power cut with `--resume`, which set nothing aside in six tries.
A worker's folder that was a mount point could not be renamed, so that worker never joined again. One that was a link was itself moved, and the refill went to the wrong disk.
Both now keep the old files within them. Those move one by one, and the next start completes a move that a crash has interrupted; a kill at each sync showed that.
The tests that the fix changed are as strict as before, or stricter.
