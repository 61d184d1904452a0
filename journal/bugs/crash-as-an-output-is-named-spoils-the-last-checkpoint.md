# A crash just as an output got its name spoiled the last checkpoint

**Found by** an independent check of the checkpoints, once in about 190 random kills.

**How it showed.** The run that went on from that checkpoint failed with `out.npy.partial-...: No such file or directory`.

**Cause.** `PartialFile::take_the_name` removed the file that the checkpoint knows before it renamed the copy. In between, there was neither that file nor one with the name.

**Fix.** It renames and syncs first.

**Test.** `a_crash_as_the_copy_of_an_output_is_named_leaves_the_checkpoint_usable` in tests/cluster/test_checkpoints_of_outputs.py.

**Cost.** None.
