# A job on a copy of a store with linked folders overwrote the original

**Found by** an independent check of backups.

**How it showed.** Each worker's folder was a link to a disk of its own. `cp -a`, which the manual advised, copied the links. A job on the copy exited with 0, and the original's values were gone.

**Cause.** Nothing tied a worker's folder to its `--dir`.

**Fix.** A launcher leaves a file `owner` in each worker's folder that its job has written to, with the path and the inode of its `--dir` (`launcher/link/linked_folders.h`). It does so for plain folders too,
since they may be moved, linked and copied with no job in between. A launcher refuses a folder that it reaches through a link, at any level, if another `--dir` owns it and still leads to it.
The manual now advises `cp -aL`.

**Other ways.** The path alone misses `mv store old; cp -a old store`. The inode alone refuses a store that was moved to another file system, or put back from a backup.
So the owner is looked for at its path, and by its inode beside that path.

**What remains.** A copy is not refused if the original has since been moved into another folder, which looks just like a removal. Nor is a copy of a store on which only 0.2.0 has run, since that has no notes.

**Cost.** One small file for each worker, which older versions ignore.

**Test.** tests/cluster/test_linked_folders.py.
