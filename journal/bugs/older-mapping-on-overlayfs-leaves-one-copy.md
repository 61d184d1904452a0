# On overlayfs, a mapping that was older than the worker went unnoticed

**How it showed.** Between two jobs another program mapped a worker's `blocks`, and closed the descriptor. During the next job it wrote through that mapping. The next sync returned, and the loss of the other machine then lost the block.

**Cause.** overlayfs [grants a lease in spite of such a mapping](mapping-without-a-descriptor-on-overlayfs-leaves-one-copy.md), and no worker had seen the file being opened.

**Fix.** On overlayfs a worker reads `/proc/*/maps` once, after it has begun to watch its files. A shared mapping of one of them counts as a writer for the rest of that worker's life.

| Option not taken | Why |
|---|---|
| Read `/proc` in each sync | It had made a small job 14 times as slow. The events tell of every later mapping. |
| Give each file a new inode at the start | It is complete. But without reflinks every command in a container would copy the whole store, and need twice its room. |
| Read the whole store in each sync, or refuse overlayfs | A container without a volume would be of no use. |

**What it does not tell.** An older mapping in a process that the worker may not inspect, such as root's or one outside the container. The files are closed to other users, and root can write beneath any file system. Such writes count as corruption.

**Test.** The case `overlay, before the job` of `test_a_mapping_is_found_by_the_next_sync_also_without_leases_or_on_overlayfs` in tests/cluster/test_live_folders.py.

**Found by** an independent check.

**Independent check.** With the second job in a namespace of processes of its own, as in a container, the block was still lost. So [the look at `/proc` was deleted](hidden-mapping-on-overlayfs-leaves-one-copy.md).
