# An old generator wrote after `recover`

**Found by** an independent check of recent fixes to the clients.

**How it showed.** An aborted attempt's generator added twice, in a program with its own loop, or if it was asynchronous.

**Cause.** Only a phase's abort listed generators, and only plain ones.

**Fix.** Every abort lists both kinds. Outside phases such a write fails the next sync, unless the generator makes that sync itself.

**Test.** `old_asynchronous_generators` and `old_generators_after_recover` in tests/python/half_done.py.

**Cost.** A generator that serves all attempts of such a loop, and leaves the sync to its caller, needs a handle. Nothing tells it from an old one.
