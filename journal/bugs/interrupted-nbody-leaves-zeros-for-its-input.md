# An output array was zeros under its final name until it was filled

**How it showed.** Ctrl-C at a prompt, while `ea.nbody(job, x, output="x")` wrote, left `x` as zeros: neither the old bodies nor the new. Nothing said that it was unfinished. The outputs of the searches fared likewise.

**Found by** an independent check of the clients.

**Cause.** The array was dropped in one commit, created in the next, and filled in later ones.

**Fix.** The output is put together in a scratch array. One phase then drops the old array, creates the new one and copies the rows, as an import does. So `nbody` no longer has to copy its input aside.

**Test.** `test_an_array_that_an_output_replaces_is_old_or_new_whenever_the_job_dies` in `tests/python/test_python.py`.

**Cost.** An output array is written twice, and the old one keeps its space until the end. A failure starts the copy over. A run that an earlier version stopped after it had begun such an output has other phases, and can't be resumed. Files are not affected.
