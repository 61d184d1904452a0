# A program that changed a worker's files through an open mapping was not noticed by the next sync

**How it showed.** Another program mapped a running worker's `blocks`, put an old version of one block back, and kept the mapping. The next sync returned, and the loss of the other machine then gave `DataUnavailable`.
Damage to an older part of a manifest was missed too, however it was written.

**Cause.** A worker read its blocks back only after the kernel had reported another writer, and the kernel reports no store through a mapping. Of the manifest it read back only the newest records.

**Fix.** A mapping needs an open, which is reported. So at its start, and after each open of one of its files, the worker asks for a read lease, which is refused exactly while some program has the file open or mapped for writing.
For the question it lets its own requests end, and makes its own descriptor read-only for a moment. While there is a writer, each sync reads all blocks and the whole manifest. Readers, such as a backup or the worker's
neighbours, cause only the question. A forked child of the program gives up the worker's descriptors, since it would pass for a writer.

Nothing is asked without fanotify and inotify. Where no lease is granted, [a writer is assumed](mapping-without-leases-leaves-one-copy.md).
With inotify alone, another program's open or close within the question's few microseconds passes for the worker's own.

These signs were tried first, on ext4 and XFS, and fail:

| Sign | Why |
|---|---|
| Pages in the page cache (`cachestat`) | Readers leave some too, and the worker's own write to the next block took a changed page out without a trace. |
| The file's times | The worker's own writes change them, and a second store to one page does not. |
| Counting opens and closes | The kernel merges events, and does not say whether an open was for writing. |
| A write lease | The neighbours keep the file open for reading. |
| `/proc` | It does not show a user the mappings of root, or of another container. |

**Test.** `a_store_through_a_mapping_that_stays_open_is_found_by_the_next_sync` in tests/cluster/test_live_folders.py; `AMappingCountsAsAWriterForAsLongAsItLasts` and the test after it in tests/unit/platform/disk.
The outside check's silent damage now goes through a descriptor of which the kernel reports nothing, so that it still needs the scrub.

**Cost.** After an open, the worker's disk is idle for one question. Nothing changes between opens. While another program keeps a file open for writing, even if it writes nothing, each sync reads that worker's whole disk.

**Independent check.** The cluster test fails without the fix, and passes with inotify alone. In 13 jobs whose program kept forking, another program opened the files 13,000 to 30,000 times, for reading or for writing, or held them open while a worker
was killed, and ran `cp -a`. They ran on ext4 and tmpfs, with and without io_uring, and with fanotify, inotify or neither. All answers were right, `verify` passed, and no open took more than 0.06 s. Opens during an `fsfreeze` of 3 to 30 s did no harm.
The outside check's `aimed-scrub-three` passes, and with `--scrub-rate 0` it loses data, so its silent damage does still need the scrub.

**Found by** an independent check of the fixes.
