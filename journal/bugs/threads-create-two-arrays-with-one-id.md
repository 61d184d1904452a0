# Two threads that created arrays at once gave them the same id

**How it showed.** In a job of one worker, each item of a `for_each` created an array and filled it. One array took the place of another, which then was said to be dropped. If the items only created
arrays, the phase committed without some of them.
With several workers the same mistake ends as "out of step".

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A creation takes the next free id in one visit to the loop, and is made in another.

**Fix.** An attempt refuses to create an array under another's id, with a UsageError that names both.

**Test.** `test_no_array_is_lost_if_threads_create_them_at_once` in tests/cluster/test_api.py. It needs the race, so without the fix it may pass on few cores.

**Cost.** None.

**Independent check.** The test failed without the fix. The science commands never met the new error in some 200 rollbacks, on one host and on five.
