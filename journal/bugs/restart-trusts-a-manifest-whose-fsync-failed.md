# After a failed fsync, the next process built on a record that was not on the disk

**How it showed.** On ext4 with `data=journal` the device refused one page of a manifest, once. The worker was restarted, later syncs
returned, and the job ended with 0. After a remount that manifest was corrupt, and the disk was back at the commit before the error.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Linux keeps such a page in its cache, marks it clean, and lets the next fsync succeed. The next process read the record from the
cache, although it had asked for O_DIRECT, and appended behind the hole.

**Fix.** A worker drops the cached pages of its three files when it opens them. The kernel need not comply, so the worker also writes the
manifest's last frame again, and syncs it, before it acts on what it has read. No other frame can be missing, since a process writes nothing
after a failed sync.

**Test.** `TheNextProcessDoesNotBuildOnARecordThatOnlyTheCacheHas` in tests/unit/storage/store/faults_test.cc. The simulated disk can now go
on showing what a failed sync has lost.

**Cost.** One write and one fsync at each start of a worker. No byte changes, but the manifest's time of modification does.

**Independent check.** The first case was run again while another process kept the manifest mapped, so that the kernel could not drop its pages. No
commit was lost.
