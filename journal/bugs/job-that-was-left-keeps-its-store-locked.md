# A job that was left kept its store locked

**Found by** an independent check of the programs' interfaces.

**How it showed.** Without a launcher, `ea.open` after `job.leave()` said that a job was using the folder.

**Cause.** The folder's lock was a static, which lasted until the process ended.

**Fix.** It is released when the Job is destroyed, or its join fails. In Python, C and Fortran that is at `leave` or
`fail`.

**Test.** `test_a_job_that_has_ended_frees_its_store_in_spite_of_forked_children` in tests/python/test_half_done.py.

**Cost.** None.
