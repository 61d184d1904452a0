# A C thread of an aborted attempt took the retry's items

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A body and two threads took items with `ea_next`, and another worker was killed. The job exited with 0, and had counted 86 of 90 items.

**Cause.** The `ea_phase` lay on the stack, where the retry's had the same address.

**Fix.** An `ea_phase*` is now the number of its attempt, which each call compares with that of the running body. An old one gets `EA_EPOCH_ABORTED`,
or `EA_USAGE_ERROR` if no body has failed since. An object on the heap would have to be leaked for every phase to be as safe.

**Test.** `CAttempts.AnOldPhaseGivesNoItemOfTheRetry` in tests/cluster/programs/c_calls.cc.

**Cost.** `ea_next` takes one more mutex.
