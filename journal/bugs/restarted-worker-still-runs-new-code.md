# A restarted worker still ran new code, in three ways

**Found by** a check of an earlier fix.

**How it showed.** A link was turned to a new release, a library that is loaded late was built again, or a script on the `PATH` was edited. The array was a mix of both programs' results.

**Cause.** `CodeWatch` knew neither where a link led, nor libraries that came after the join, nor a program without a slash.

**Fix.** A file's state includes its real path. The program is found as the shell finds it, and /usr/local is not the system's. At each commit a worker reports the libraries that it has loaded since the last.

**Test.** `a_worker_is_not_restarted_on_replaced_code` in tests/cluster/test_same_inputs.py.

**Cost.** One look at the loader's counter in each commit.
