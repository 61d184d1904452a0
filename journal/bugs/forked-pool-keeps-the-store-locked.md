# A forked pool kept the store locked

**Found by** an independent check of the programs' interfaces.

**How it showed.** After `job.leave()`, a second `ea.join()` was refused while a `multiprocessing.Pool` lived.

**Cause.** An `flock` belongs to the open file, which a forked child shares.

**Fix.** A child gets /dev/null in place of the locks of the store and its data folder, as it already did for the data
files. Unlike an explicit unlock, that also frees the store of a parent that is killed.

**Test.** `test_a_job_that_has_ended_frees_its_store_in_spite_of_forked_children` in tests/python/test_half_done.py.

**Cost.** None.
