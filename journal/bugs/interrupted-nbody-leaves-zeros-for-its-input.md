# An output array was zeros under its final name until it was filled

**How it showed.** Ctrl-C at a prompt, while `ea.nbody(job, x, output="x")` wrote, left `x` as zeros: neither the old bodies nor the new. Nothing said that it was unfinished. The outputs of the searches fared likewise.

**Found by** an independent check of the clients.

**Cause.** The array was dropped in one commit, created in the next, and filled in later ones.

**Fix.** The output is put together in a scratch array. One phase then drops the old array, creates the new one and copies the rows, as an import does. So `nbody` no longer has to copy its input aside.

**Test.** `test_an_array_that_an_output_replaces_is_old_or_new_whenever_the_job_dies` in `tests/python/test_python.py`.

**Cost.** An output array is written twice, and the old one keeps its space until the end. A failure starts the copy over. A run that an earlier version stopped after it had begun such an output has other phases, and can't be resumed. Files are not affected.

**Independent check.** Two of the test's three cases fail without the fix. `nbody`, `knn` and `fof` replaced their own input of 31 MB, on three workers with 4 MiB of cache each. During the replacement a worker was killed or paused, or the launcher was killed or interrupted, or the quota ran out. Each stopped store had the old array or the new one, and each run, resumed if need be, gave the bits of one without faults. A program that caught `OutOfDisk` there, and committed drops afterwards, kept the old array. Three runs that the version before had stopped were refused, and that version then finished them.
