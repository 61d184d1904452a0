# An edit of a huge input was missed if it kept the size and the time

**How it showed.** One byte of 300 MB was changed. A resume, and a worker's restart, exited with 0 and 101, where 2 or 200 is right.

**Cause.** Beyond 256 MiB, the size, the time and a sample stood in for a file's bytes.

**Fix.** A local file is read whole. One on a network must keep its inode and `ctime` too: see [what a run has used](../what-a-run-has-used.md#large-files).

**Test.** The part "Large files" of tests/cluster/test_what_a_run_used.py, with a sparse file of 3 TB.

**Cost.** The first start reads a local input once. After a `chmod` of a huge shared one, a resume needs `--may-differ`.
