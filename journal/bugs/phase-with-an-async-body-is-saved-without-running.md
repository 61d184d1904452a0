# A phase with an `async def` body was saved without running

**Found by** an independent check of the programs' interfaces.

**How it showed.** The job exited with 0, and its array had zeros.

**Cause.** Calling such a function only makes a coroutine, and `phase` and `for_each` dropped what a body returned.

**Fix.** Both raise `UsageError` if a body returns a coroutine or a generator.

**Test.** `bodies_that_do_not_run` in tests/python/half_done.py.

**Cost.** One check of a type for each item.
