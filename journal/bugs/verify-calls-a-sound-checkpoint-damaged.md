# `verify` calls a sound checkpoint damaged if it runs out of descriptors

**Found by** an independent check of the checkpoints.

**How it showed.** With a limit of under about 140 open files, a checkpoint of 320 files "is damaged".

**Cause.** The reader keeps 128 files open, and one that it can't open counts as unreadable.

**Fix.** `verify` raises its soft limit first, as a launcher does, and is refused if the hard one is too low.

**Test.** `a_lack_of_descriptors_is_not_called_damage` in tests/python/test_readers.py.

**Cost.** None.
