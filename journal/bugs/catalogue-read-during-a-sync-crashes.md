# Looking at the catalogue from a second thread crashed the worker

**How it showed.** A Python thread asked for attributes and arrays while the main thread ran phases that set attributes. Workers
died of SIGSEGV within seconds.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The replay's catalogue, the list of handles and the ranks were replaced after a commit or an abort, with no lock.

**Fix.** The catalogue and the list of handles are read and changed only on the worker's loop, and callers get copies. The ranks
have a mutex.

**Test.** `test_another_thread_may_look_at_the_catalogue_during_syncs` in tests/python/test_setup.py, and
`Phases.AnotherThreadMayLookAtTheJobMeanwhile` under ThreadSanitizer.

**Cost.** A look at the catalogue takes the loop's lock, and `rank` a mutex.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.
