# After a crash, a resume missed a new file in a folder

**How it showed.** The program counts a folder's files in each step. Its launcher was killed, a file was added, and the resume exited with 0 and 3, which is neither 2 nor 4.
And a host that had been shut down early was refused for the snapshots that the others wrote later.

**Cause.** Each launcher noted a folder only as it ended, and judged by its own note alone.

**Fix.** Launchers note the run's own files as they appear, and judge together: see [what a run has used](../what-a-run-has-used.md#folders).

**Test.** The part "Folders" of tests/cluster/test_what_a_run_used.py.

**Cost.** Each launcher lists the named folders at its start, and reads up to 64 MiB of each. A foreign file in a folder of outputs that was not empty at first needs `--may-differ`.
