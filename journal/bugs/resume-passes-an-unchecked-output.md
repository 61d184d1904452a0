# A resume passed three kinds of output without comparing them

**How it showed.** Another file of the same size had the output's name, and the resume exited with 0:

1. if version 0.1.0 had written the output, although that version's own resume refused the file;
2. if `nbody` was stopped in the two syncs after its output's rename was saved;
3. if `nbody` was stopped between the rename and its sync, and the file was overwritten in place.

**Cause.** An older output has no checksum, and only its size was compared. A file that can be written again was never compared, although that is done only if it is lost before it has its name. And such a file was known by its inode.

**Fix.** Without a checksum the time counts again, in whole seconds. A replaceable file whose rename is saved is compared like any other. One whose rename is not saved, and whose partial file is gone, is written again.

**Test.** `test_a_resume_checks_a_replaceable_output_that_had_just_got_its_name` in tests/cluster/test_resumed_outputs.py, `test_a_file_that_was_overwritten_just_after_its_rename_is_written_again` in test_whole_outputs.py, and `FileContents.KeepsAnOlderVersionsSizeAndTime`.
No test runs 0.1.0: its `knn` and `nbody` were tried by hand.

**Cost.** `nbody` writes a file twice if it loses a worker just at the rename.

**Found by** an independent check of an earlier fix, before any release had the first fault.
