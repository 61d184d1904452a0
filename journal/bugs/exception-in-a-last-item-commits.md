# An exception in a loop's last item let the phase commit

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** A body caught an exception outside its loop. That failed the phase, unless the item was the worker's last: then the half-done item was saved.

**Cause.** Only items that were still waiting counted as unfinished.

**Fix.** A share that has handed out an item must be asked until its end. Any exception that leaves a `for_each` counts too.

**Test.** `exception_in_a_last_item` in tests/python/half_done.py.

**Cost.** A program that takes a single item, as with `next(phase.share(1), None)`, must call `skip_remaining_items`. An iterator can't tell that from an exception.
