# A worker is restarted on an edited file whose size and time are the same

**Found by** an independent check, and kept as a known bug.

**How it showed.** One byte of an input of 2 MB is changed, and its time is put back. A worker is killed, and its successor reads the new byte. The job exits with 0 and 101, where 2 or 200 is right.

**Cause.** Before a restart, a launcher knows a file above 1 MiB only by its size and time.

**Fix.** `CodeWatch` notes the checksums of the large files that the command names, up to 256 MiB in all. It reads one again only if its inode or `ctime` is another.
A new `ctime` alone can't count as an edit: `chmod`, a hard link or a backup would then keep workers out. So larger inputs and libraries [came later](edit-of-a-huge-input-is-missed.md).

**Test.** `test_a_restart_compares_large_inputs_and_packages` in tests/cluster/test_same_inputs.py.

**Cost.** A launcher reads up to 256 MiB once more at its start.
