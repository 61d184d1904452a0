# A program that went on after `match` had no room could not be replayed

**How it showed.** A program caught that refusal, and matched with a smaller radius. A killed worker then failed the job, and `--resume` failed too. Both had worked before [the fix for full disks](match-remembers-that-the-disk-was-full.md).

**Cause.** The refusal had become the error of a phase, and a run in which a phase has failed can't be replayed.

**Fix.** The refusal comes between phases again. The phase that looks again is run only where it was saved, or by a resume whose saved phases end at the verdict. `Job::next_saved_phase` tells which it is.

**Test.** `test_a_program_that_goes_on_after_a_match_had_no_room_is_replayed` in tests/cluster/test_full_disks.py.

**Cost.** None beyond that of the earlier fix.

**Found by** an independent check of the fix.

**Independent check.** A `match` with `--reference` and bad rows in both files was refused, and resumed once there was room. It gave the pairs and the count of skipped rows of a run that had room. A program that catches the refusal was not tried.

**Independent check.** The test fails without the fix. The cases of a replacement and of a resume were read, and no fault was found. No other run filled a disk.
