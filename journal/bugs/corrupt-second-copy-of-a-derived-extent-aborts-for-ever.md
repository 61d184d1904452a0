# A corrupt second copy of a derived extent aborted the job for ever

**How it showed.** A program filled an array, and then derived it. One disk was corrupted between two jobs. The resume rolled back some 3,400 times in 40 s, and never went on.

**Cause.** Extents that were written before `derive` can keep both copies. The holder of the damaged copy left it out of its block report, so the other copy became
the only one, nothing was lost, and no commit came before the next attempt. But the damaged copy stays on its disk until a commit, and the fetcher read whatever its own disk held.

**Fix.** For a derived extent, the fetcher reads its own disk only if the layout names this worker.

**Test.** `test_a_corrupt_copy_of_an_array_that_had_two_before_it_was_derived` in tests/python/test_derived_arrays.py.

**Found by** an independent check.
