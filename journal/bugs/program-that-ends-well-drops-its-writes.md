# A program that ended well dropped its writes

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A script assigned to an array, read the values back, and ended, as it would with h5py. It exited with 0 and said nothing. The store had the old values.

**Cause.** `Client::leave` did not look for changes.

**Fix.** In every language, `leave` throws `UsageError` if the worker has written or set an attribute since the last sync. It does so before anything else, so a
program or a notebook can still sync. `leave_without_saving` drops the writes on purpose. A sync in the program's place would save half of a change after an early
`sys.exit()`. Unused reductions are no error, and nor are the writes of a worker that the others have finished without. A drop or a resize after the last sync now gets
the warning that one before the first sync already got.

**Tests.** `test_a_program_that_ends_with_unsaved_writes_fails` and the next in tests/python/test_half_done.py.

**Cost.** A program that means to drop its last writes must say so. Several of our own test programs did, and now sync or say so at their end. So did the script that first showed view-changes-after-its-block.
A first version counted every attempt to write, and so refused programs whose only write was empty, cancelled or refused.
