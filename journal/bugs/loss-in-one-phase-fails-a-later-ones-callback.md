# A loss in one phase failed later ones

**Found by** an independent check of recent fixes to the clients.

**How it showed.** After a loss, a phase failed if a new thread handed a write to an older event loop, or if it resumed a generator from before an earlier phase's abort.

**Cause.** Every thread with an empty context was doubted, and generators stayed old for ever.

**Fix.** Only threads that were alive at an abort are doubted. The list of generators ends with the next commit, since a body may pass nothing on but arrays and reductions.

**Test.** `new_threads_and_later_phases_after_an_abort` in tests/python/half_done.py.

**Left as it is.** A thread that has lived through an abort stays in doubt after the commit, as a pool's does. It may still be at its old work, whose write would count twice. A thread that such a thread starts after the abort is not known as old.
