# `recover` after a refused sync undid nothing

**Found by** an independent check of the programs' interfaces.

**How it showed.** A sync was refused for an open view, or for a thread's change without a handle. The program called
`recover` and repeated its step, which counted twice.

**Cause.** Those refusals leave the epoch going on, and `recover` returned at once in the same generation.

**Fix.** A refused sync is noted, as an old handle's `EpochAborted` was. `recover` then aborts the epoch. A program may
still close its view and sync again, without `recover`.

**Test.** `recover_after_refused_syncs` in tests/python/half_done.py.

**Cost.** One rollback, which the program has asked for.
