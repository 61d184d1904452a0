# `verify` of a checkpoint read the page cache

**Found by** an independent check, which flipped a bit in the image of a loop device.

**How it showed.** On the host that had written the checkpoint, `verify` said "all are intact". After a new mount it found the damage.

**Cause.** A checkpoint's files were read with a plain `pread`. [The same was mended for stores](verify-reads-the-page-cache.md).

**Fix.** A `SharedFolder` can open a file past the cache: it drops the cached pages, and uses O_DIRECT where the file system has it. `verify` does that,
and so do `epocharray checkpoint` and a job before they vouch for a shared file. Manifests are always read that way.

**Test.** `a_checkpoint_is_checked_on_its_disk_and_not_in_the_cache` in tests/python/test_checkpoints.py counts the bytes that come from the device,
while the file is mapped.

**Cost.** Those reads get no read-ahead from the kernel. Other readers and restores still use the cache. A file server's own cache may still answer.
