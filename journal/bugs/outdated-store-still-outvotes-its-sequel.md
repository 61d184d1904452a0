# An outdated store still outvoted the one that had gone on from its checkpoint

**Found by** an independent check of [the first fix](old-hosts-outvote-the-store-that-went-on.md), on pretend hosts.

**How it showed.** Saved steps were repeated, or `export` wrote an old array, in three cases.

| Cause | Fix |
|---|---|
| A status had only 16 authors, so after as many jobs the stores shared none. | A launcher of another store gets all authors, and one of the same store only the last. |
| A job without `--checkpoint` compared no histories. | Every job does. The outdated store is not opened. |
| The old store was opened before the newer one's hosts had started. | A store that is no further than its checkpoint waits for silent hosts that are new to it, as empty hosts do. |

**What is left.** If both stores have commits of their own, the one with more hosts runs, as of any two stores. So does the old one if the job has no `--checkpoint` and the other's hosts are late too. Neither erases the other store.

**Test.** `an_outdated_store_wins_neither_without_checkpoints_nor_by_being_first` in tests/cluster/test_taken_folders.py. The case of 16 jobs was checked only with the finder's script.

**Cost.** After a stop at a checkpoint, a start with a new listed host that stays silent needs `--new`. Every launcher reads one manifest twice at its start.
