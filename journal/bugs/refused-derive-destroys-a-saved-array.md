# A `derive` whose recipe was refused destroyed a saved array

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A run had saved `velocity`. A later program swapped two arguments: `job.derive(velocity, [speed], make)`. The recipe was
refused at its first write, but `velocity` was gone. The corrected program got a new one full of zeros, and exited with 0.

**Cause.** The edit that makes an array derived commits in a small phase before the recipe runs. It took any ordinary array, which
from then on ended with the run.

**Fix.** `Client::derive` refuses an ordinary array that has an extent in the ownership map, whichever run wrote it. It asks the store's present
metadata, and not the replay's, so a replacement worker passes where the first ones did.

**Options that were dropped.** Refusing only the arrays of earlier runs leaves the same slip open within one program. Committing the edit together with
the first making would lose nothing at a failure, but a commit takes checksums only of arrays that were derived before it. Undoing the edit after a
failure does not cover a kill between the two.

**Test.** `test_an_array_with_saved_data_is_not_derived` in tests/python/test_derived_arrays.py.

**A replaced test.** `test_a_corrupt_copy_of_an_array_that_had_two_before_it_was_derived` derived a written array. A run of 0.2.0 may still have one, so the test's
program now makes that edit by hand. Its kill, corruption, resume and checks are the same.

**Cost.** A program that derives an array which it has written must drop it and create it anew.
