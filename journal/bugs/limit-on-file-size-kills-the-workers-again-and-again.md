# Under `ulimit -f`, workers were killed and restarted again and again

**How it showed.** An output larger than the limit killed its worker with SIGXFSZ. Each restart left another partial file, and the job ended late with 153, or never.
Under a limit of 4 MB the launcher itself died as it made its reserve.

**Cause.** Nothing ignored that signal, so the launcher took it for a crash.

**Fix.** The command, a local cluster and every worker ignore it, unless the program has a handler. A write then fails with "File too large".
A worker's blocks are in one file, so the limit also lowers its quota, and `OutOfDisk` names both.

**Test.** `test_a_limit_on_the_size_of_files_is_named` in tests/cluster/test_full_disks.py.

**Cost.** None.
