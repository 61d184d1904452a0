# A search that failed in a pool's task passed for success

**Found by** an independent check of the clients.

**How it showed.** If nobody took the task's result, the job left no output, and exited with 0.

**Cause.** Only the program's own phases and syncs recorded their errors for the exit.

**Fix.** The science calls, `import_file` and `export` do so too.

**Test.** `test_so_does_a_failed_science_call` in tests/python/test_half_done.py.

**Cost.** None.
