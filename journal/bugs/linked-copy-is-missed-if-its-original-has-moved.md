# A copy with linked folders overwrote an original that had moved, or that 0.2.0 had made

**Found by** reading [the first fix](copy-of-a-store-with-linked-workers-overwrites-the-original.md), and then shown with the command.

**How it showed.** After `cp -a store copy; mv store archive/`, a job on the copy wrote into the original's workers' folders. So it did if those had no notes of their owner.

**Cause.** The copy was refused only if its original could be found.

**Fix.** It is also refused if the note names another `--dir` that can't be found. Without a note, the sign is that the folder's last launch was made elsewhere: a launch's id has a checksum of its folder's path and lock file, also in 0.2.0.
An original that was moved away can't be told from one that was removed, so the operator says which: `EPOCHARRAY_STORE_WAS_MOVED=1`, for one job.

**Test.** `such_a_copy_is_refused_even_if_its_original_is_not_found` in tests/cluster/test_linked_folders.py. `a_store_with_links_may_be_moved_by_a_copy_and_a_removal` now gives the variable once.

**Cost.** A store with linked folders needs that variable once after its `--dir` has moved to another file system.
