# A job that filled its user's quota locked the store

**How it showed.** On a file system that refused space long before `statvfs` showed it as full, a job wrote more than fits. `ls`, `export` or `drop` then failed, until room was made in another way.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** [The room that is kept for the ledger](full-disks-lock-the-store.md) was measured with `statvfs`, which knows nothing of a user's or a group's quota.

**Fix.** The free space is now the least of what `statvfs` and those two quotas leave. A soft limit counts once its time of grace is over. It takes Linux 5.14, and a file system that answers `quotactl`.

**Test.** `a_users_quota_counts_as_the_size_of_the_disk` in tests/cluster/test_full_disks.py. The kernel at hand had no quotas, so a preloaded library imitates one on a small ext4. **A real quota has not been tried.**

**Cost.** A few more system calls whenever a file grows. Blocks leave up to 256 MiB of a quota free, as they do of a disk.

**Independent check.** With the imitation changed to a group's quota, and to a soft limit whose grace is over, a job on XFS ended with `OutOfDisk`, and `ls`, `export`, `drop` and `verify` worked. This kernel too mounted
no file system with quotas. Not tried: a job may pass a soft limit during its grace. Once that ends, no file can grow, and the launcher's reserve is probably too small to help.
