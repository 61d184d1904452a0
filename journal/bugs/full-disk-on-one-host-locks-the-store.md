# A job on one host that filled its disk left a store that `drop` and `export` could not open

**How it showed.** `generate` wrote more than an ext4 or XFS disk holds. The job often ended with "can't reach the ledger" and advised
`--rebuild-ledger`. `drop`, `export` and `--resume` then failed in the same way. The tests had used tmpfs, which hides this.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Workers took the last free block, and kept the aborted epoch's space until a later commit, which needs the ledger. The ledger
gave up its reserve at the first error, while the workers were still writing, so they took that too.

**Fix.** Blocks leave some of the file system free, and manifests a little (`base/free_space.h`). A step of a file's growth takes at most a
32nd of the rest, since all workers grow at once. After an abort that is not retried, each worker gives back its unused space. A new process
does so in its first generation: it can't tell its file's holes from unused space, and would fill them unchecked. The reserve now belongs to
the launcher, which gives up only half of it. A ledger that has no room is reported as `OutOfDisk`, with no advice to rebuild it.

**Test.** `tests/cluster/test_full_disks.py`, on ext4 and XFS: the cases with one host, and `a_ledger_without_any_room_is_not_taken_for_lost`.

**Cost.** `OutOfDisk` comes while 256 MiB are still free (a 32nd of a file system below 8 GiB). A store's folder has a file `launcher.reserve`
of up to 8 MiB. A restarted worker frees its unused space and allocates it again, which delays that recovery a little.

**Independent check.** Eight workers were killed three times as they filled ext4. `export`, `drop` and `verify` then worked. If other files have taken
the last inode, `export` and `drop` fail with `the ledger is out of disk` until one is free. Nothing was lost.
