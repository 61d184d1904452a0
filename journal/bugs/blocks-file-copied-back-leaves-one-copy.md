# A file of blocks that was put back within an epoch went unnoticed

**How it showed.** A running worker's `blocks` was copied, and put back in place after the epoch's writes. The sync returned, and the loss
of one other machine then lost data.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The file's label changes only with a record of the manifest, so a copy from the same epoch passed every check.

**Fix.** The worker watches its files with inotify. Once another program has closed one that it had open for writing, a seal reads back its
blocks, and the next prepare reads every block. If one is lost, the file is made suspect and the disk fails, so that the restarted worker
mends it. A mere `touch` costs only the reading. Without inotify, every new block is read back. Four new blocks are read back in any case,
which finds most put-backs by a program that still has the file open, or that runs on another host. It does not find all of those.

**Test.** `ABlocksFileThatIsPutBackWithinAnEpochIsFound` and the two tests after it in tests/unit/storage/store/faults_test.cc;
`Disks.ABlocksFileThatIsPutBackWithinAnEpochIsNoCopy` in tests/sim/directed; `a_blocks_file_that_is_put_back` in
tests/cluster/test_live_folders.py. The simulator's random faults now include such copies.

**Cost.** Each prepare and seal looks at the files once more, and reads up to four blocks. Each worker takes one of its user's inotify
instances, of which there are often 128. Workers beyond that limit read back all that they write.

**Independent check.** A put-back after the last sync was missed: see [job-ends-before-its-repair](job-ends-before-its-repair.md). One by a writer that keeps the
file open has [its own fix](writer-that-keeps-a-blocks-file-open-leaves-one-copy.md). The outside check's silent damage now keeps its files open,
so that only the scrub can find it.
