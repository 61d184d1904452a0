# Python threads that took items from one share lost some

**How it showed.** Four tasks of a pool went through one `phase.share`. Now and then an item was never run, with no failure and with exit code 0. Python 3.11.2 raised `SystemError` instead.

**Cause.** The share was `iter(next, None)`. Once one thread has found the end of such an iterator, Python drops the result of a call that another thread still has under way.

**Fix.** An iterator of our own, in python/epocharray/phase.py.

**Test.** `test_threads_that_take_from_one_share_lose_no_item` in tests/python/test_python.py.

**Found by** an independent check.
