# A program that wrote into a worker's `blocks` and kept it open was not noticed by the next sync

**How it showed.** Another program put an old version of one block back, and kept the file open. The next sync returned, and the loss of the other machine then lost those records.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** inotify can't tell another program's writes from the worker's own, so only the closing of the file was watched.

**Fix.** The worker uses fanotify, which names the process that wrote, and needs no privilege from Linux 5.13 on. After any write that is not its own, the next prepare
reads every block, as it did after a closing. Without fanotify the worker falls back to inotify.

The kernel reports no store through a mapping until the file is closed, and no write from another host. Those still count as corruption, which the scrub finds. A lease would not help:
a read lease is refused because of the worker's own descriptor, and a write lease because its neighbours read the file.

**Test.** `a_blocks_file_that_is_put_back_in_one_place_is_found_by_the_next_sync[keeps it open]` in tests/cluster/test_live_folders.py.
The outside check's silent damage now goes through a mapping, so that it still needs the scrub.

**Cost.** The kernel queues an event for each of the worker's own writes, and merges them. Each worker takes one of its user's fanotify groups instead of an inotify instance.

**Independent check.** Writes through io_uring were not blamed on others: not for root, a plain user, or in namespaces of users and of processes. A plain user ran 270 workers, more than
the limits of fanotify and inotify together. But the page cache does tell of an ordinary mapping, so that case was
a bug too. It has [its own fix](store-through-an-open-mapping-leaves-one-copy.md), which does use a lease.
