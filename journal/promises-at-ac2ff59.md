# The promises against the requirements, at ac2ff59

An independent check made these two tables along with [the list of promises](../tests/promises.md).

## Where the documents promise less than the requirements

This table and the next describe the documents at ac2ff59. Where they differ, the requirement is the promise.

| The requirements | The documents |
|---|---|
| A sync returns only with each block on two machines. | One host's "machines" share a disk. A job of one worker, and `knn` or `nbody` without options, keep one copy (G). |
| Killing any one machine afterward loses nothing. | No data is lost, but on two hosts the loss of the first needs an operator and a third host. So does a loss on three while one is away (G, O). |
| Every read after sync N sees the state of N. | An item in `overlap_saves` may read the old epoch after the commit, and must not read what changes. The journal adds that it may read a commit which is later undone. |
| If a machine pauses, the sync aborts. | Only a pause longer than `--failure-timeout` does, or without that option one of 0.7 s or more. A shorter one is only slow, and changes no answer. |
| The sync aborts explicitly. | A worker may get `Fenced`, which leaves the outcome unknown until `recover`. `Job::phase` hides both. |
| The second checkout is refused. | Only between workers. Two threads of one worker that write the same bytes are a race or a `UsageError`. In Python, a slice that is refused may be partly written (array.py). |
| Stale owners are fenced by epoch number. | Commits are. Stale reads of a cache are fenced by a lease, which needs clocks within 2% of each other's speed. |
| A node with an old disk catches up before it votes or answers. | Only for a snapshot that is whole, at least 20 ms old (at ac2ff59, in one case 200 ms), and restored without the host's memory. On one or two hosts a damaged or old etcd database is believed (G, known gap). |
| Restarting a node never costs a right answer. | On one host, a start without `--resume` runs the program again from its first phase, on the arrays as they are (O). Hosts of two tries with the same command can end up in one job (G, Jobs). |
| Cutting off a node may cost time. | They promise as much, however long the cut lasts. But a host that is cut off until the job has ended exits with 1, and on two hosts a cut that outlasts `--unavailable-timeout` ends the job. A new store is not made if a listed host is later than `--start-timeout`. |
| Never lose data that was confirmed as saved. | A corrupt block counts as a lost copy until the scrub finds it, so one loss in that time can lose data. So can two losses between two commits (G, Losses). |
| Never lose data that can't be replaced. | Only `knn` and `nbody` are said to refuse to replace their input. Any output replaces a file of its name. Any other job that commits on a store, even `export`, ends the chance to resume (F, O). |
| 400 machines and 3 TB for hours; 1,000 processes. | The present code has run on 32 machines. The full size ran once, for minutes, with an earlier version (README). |

## Limits and exceptions that were added after a failing run or a finding

| Still in the documents | Added in | After |
|---|---|---|
| An item in `overlap_saves` "may read the old epoch after another worker has seen the commit". | 4c5e472 | The feature broke "no stale answers" as it was worded. |
| "A known gap": a damaged member of etcd is believed without a second member, or once it has spread. | 775e6d2, a0df4bb | An independent check shuffled a host's files, and the job stalled for good. |
| A member with a changed record can hold up a job while it leads. | 81ebe47 | The same. It follows from the code, and is untested. |
| "Or its member has crashed" as a case for the operator on three hosts. | 775e6d2 | The same. |
| The assumption "Jobs": stop a job on all hosts before changing its environment or files. | 5f4cf09 | Late hosts failed the simulator's oracle (085ce93), and the mend let two tries mix. |
| "The job is over, and another has begun." | 6e77bf9 | A new job printed a dead job's answer (73ffe3f), and that mend could end a live job. |
| A snapshot is whole, without memory, and 20 ms old; or 200 ms on four or five members. | 1fa0ee3, 2dbf36a, dc64574, 983ee01 | An old copy of a member voted, and saved epochs were done again. The 200 ms came with the second design of the launchers, which promised less than the first. |
| On three hosts, one host out and another rebooted needs an operator. | 1fa0ee3, 2dbf36a | The same, and a job that stood still for 150 s. |
| Three cases in which commits go on with a ledger that survives less. | be9da0d, 616584f, 0572f6f, 983ee01 | A cut from etcd and a wipe lost a store. |
| A lost member counts as one of the two losses until it is replaced. | 983ee01 | Two paused members stalled a job. `aimed-joins` later failed, and its earlier loss was then taken out of the test. |
| Bytes written into a live `blocks` file count as corruption while their writer has it open, or if it runs on another host. | 732245d | Accidents to live folders lost saved data. The other cases have been mended. |
| Lost large packets cost four to nine timeouts, a host that answers only pings twelve, and the message may blame the wrong worker. | 6c784b8 | Healthy hosts were blamed for up to 150 s. |
| Under Slurm, with fewer than four nodes and a private `/dev/shm`, launchers may not start without one node. | 2dbf36a, 983ee01 | It follows from the mark that is kept in memory. |
| `nbody --accuracy` is calibrated, and no bound. | G, last sections | 19 hard catalogues missed it. This is the only case that G admits. |
| HDF5's `lzf` needs a plugin, where "any filter" had been promised. | F | The outside check failed, and now expects a refusal. |
| A host that hears from no other, of three or more, keeps trying instead of ending with an error (P21). | ff9df65 | P73 and P74 were broken. That host can't tell the two cases apart (journal/bugs/host-that-was-cut-off-long-never-rejoins.md). |
| So do such a host and those that the job had already lost, if the silent hosts have a quorum of the ledger (P21). | The fix of `two-hosts-behind-one-cut-do-not-rejoin` | The same (journal/bugs/two-hosts-behind-one-cut-do-not-rejoin.md). |
| The loss of rank 0 or of its host after the last phase takes `--resume`, and so may hosts that come back after it (P72). | ff9df65 | The answer was lost, or the run was repeated, with exit code 0. |
| A ledger of one member whose host was rebooted needs an operator while another host is out (P72). | 0ae6ce9 | An old disk on two hosts undid saved epochs. |
| The assumption "Jobs" now lasts until the run has finished, and takes hosts that start together for one computation. P129 stands all the same. | 903708e | Hosts and resumes with other inputs mixed two answers, and not all inputs can be compared. |
| An error half way through a commit or a rollback stops the worker, and counts as a crash (P66). | 1d0c12d | A committed phase ran again. |
| Two more cases need an operator: a copy of a store on a site's etcd, and a folder with a commit that a reopening did not know of. | 3d285c9, 29d6eae | A copy could overwrite its original, and a commit was undone. |
| Another program's writes through a mapping are found at once only with fanotify or inotify. | 3cc6247 | Before, they were found on none. |
| The known gap also names an only member whose log is damaged, or whose database seems ahead of it. | 47a1ca9, 10bc283 | Checkpoints closed the rest, and these remain. |
| A host that has missed every commit prints a command that asks first, in place of one with `--resume`. | 94ea993 | Its guess gave wrong answers either way. |
| With `--etcd`, a backup that was put back in place needs `--rebuild-ledger`. | b82b37e | The command that was printed for it never worked. |
| Etcd's memory may grow by more than the mark of 10%. | 87b8c0b, 973ad02 | Every soak missed the mark. |

The exceptions for a flood of etcd's ports (be9da0d, 443fd13) and for a ledger of fewer than five voters (b1cba55) were added after failures too, and were removed with their mends (2f6e97e, 983ee01).
