# Workers aborted where a ring could be made but not used

**How it showed.** Under a seccomp filter that forbids only `io_uring_enter`, every worker aborted.

**Cause.** Only the setup was probed.

**Fix.** An empty `io_uring_enter` is tried too. If it fails, the worker uses threads.

**Test.** `test_a_ring_that_may_be_made_but_not_used` in tests/cluster/test_strict_systems.py.

**Cost.** One system call for each ring.

**Found by** an independent check.
