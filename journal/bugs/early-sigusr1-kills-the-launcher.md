# SIGUSR1 killed a launcher that was still opening its store

**How it showed.** Under load, a signal in the first 0.3 s gave exit code 138 and no word.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** The handler was installed with the supervisor, after the store had been opened.

**Fix.** The launcher blocks the signal once it has parsed its options, until the handler is there. One that comes while the program is being loaded still kills it.

**Test.** `test_a_signal_while_the_store_is_opened_stops_the_job` in `tests/python/test_checkpoints.py`.
